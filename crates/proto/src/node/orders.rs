//! The leader's part in the operator's orders, and in closing the run.

use super::Node;
use crate::{Amendment, Micros, Order, Rejection, SECOND};

/// After `finish`, how long a station that is present gets to drain. An update can wait many rounds for
/// room under the cap, and a liar could claim one for ever.
const DRAIN_WAIT: Micros = 40 * SECOND;

impl Node {
    /// The operator has brought an order. If this station leads, it goes into the next seal. That seal
    /// may never commit, so the operator watches the books and tries again.
    pub fn handle_order(&mut self, now: Micros, order: Order) -> Result<(), Rejection> {
        self.stir(now);
        order.check(self.chain.books(), &*self.keys)?;
        let leadership = self.leadership.as_mut();
        leadership.ok_or(Rejection::Forbidden("an order to a station that does not lead"))?.order =
            Some(order);
        Ok(())
    }

    /// Whether the operator's run has had its training time. Stations then cut no more updates.
    pub fn is_over(&self) -> bool {
        self.chain.books().mandate.operator.is_some()
            && self.chain.is_overtime(self.chain.elapsed_s(), &self.genesis.settings)
    }

    /// What the operator's part of the next seal holds. It comes after the other amendments, which
    /// were worked out for the roster as it was.
    pub(super) fn ordered_amendment(&mut self) -> Option<Amendment> {
        let order = self.leadership.as_mut()?.order.take();
        let sealer = self.sealer()?;
        let books = sealer.tip().books();
        if let Some(order) = order.filter(|order| order.check(books, &*self.keys).is_ok()) {
            return Some(Amendment::Order(Box::new(order)));
        }
        if !self.is_over() || books.mandate.closed {
            return None;
        }
        // Whoever has not drained may hold accepted updates, and only the operator may give up on those.
        let undrained = self.table.undrained(books);
        let is_draining =
            self.table.present(self.now).any(|row| undrained.binary_search(&row.station).is_ok());
        let patience = match is_draining {
            true => DRAIN_WAIT + 4 * sealer.sweep(),
            false => self.table.lifetime(),
        };
        let gives_up = books.mandate.finish_at_s.is_some() && sealer.idle_for(self.now) > patience;
        (undrained.is_empty() || gives_up).then_some(Amendment::Close { undrained })
    }
}
