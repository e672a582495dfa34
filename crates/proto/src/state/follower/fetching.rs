//! Bringing a fragment that is behind up to the metadata at once, without the seals between.

use bytes::Bytes;

use super::Follower;
use crate::io::context::Context;
use crate::state::replica::Fragment;
use crate::{FragmentId, Mark, Packed, Rejection, Round};

impl Follower {
    /// The parent has sent a fragment's state.
    pub fn handle_snapshot(
        &mut self,
        cx: &mut Context,
        id: FragmentId,
        tensors: &[Bytes],
    ) -> Result<(), Rejection> {
        let Some(mark) = self.unmet_mark(id)? else { return Ok(()) };
        let fragment = Fragment::from_tensors(mark.round, tensors, self.chain.layout(), id);
        let overtaken = std::mem::take(&mut self.overtaken).into_iter().filter(|(of, _)| *of == id);
        let mut marks = [mark].into_iter().chain(overtaken.map(|(_, mark)| mark));
        let fragment = fragment.and_then(|fragment| {
            let Mark { round, .. } = marks.find(|mark| mark.state == fragment.digest)?;
            Some(Fragment { round, ..fragment })
        });
        self.take(
            cx,
            id,
            fragment.ok_or(Rejection::Mismatch("the metadata's digest of the state"))?,
        )
    }

    /// The parent has sent all that has happened to a rounded fragment `since` one of its rounds.
    pub fn handle_merged(
        &mut self,
        cx: &mut Context,
        id: FragmentId,
        since: Round,
        change: &Packed,
    ) -> Result<(), Rejection> {
        let Some(mark) = self.unmet_mark(id)? else { return Ok(()) };
        let layout = self.chain.layout();
        let change = change.unpack(layout.change_len(id))?;
        let Some(ours) = self.replica.get(id).filter(|ours| ours.round == since) else {
            return Ok(());
        };
        let params = ours.params.changed(&change.0, layout.age(since, mark.round).into());
        let fragment = params.map(|params| Fragment::new(mark.round, params));
        if let Some(fragment) = fragment.filter(|fragment| fragment.digest == mark.state) {
            return self.take(cx, id, fragment);
        }
        // Our copy may be of a history that was given up, so the parent is not blamed. A snapshot settles it.
        cx.effects.require(ours.verify());
        self.replica.set_aside(id);
        Ok(())
    }

    /// Notes that the parent has answered for a fragment. Gives its mark, unless it is current already.
    fn unmet_mark(&mut self, id: FragmentId) -> Result<Option<Mark>, Rejection> {
        let mark = self.chain.metadata().marks.get(id.index());
        let mark = *mark.ok_or(Rejection::Malformed("a snapshot of no fragment"))?;
        self.asked.remove(&id);
        Ok(self.fragment(id).is_none().then_some(mark))
    }

    /// Takes a state that the metadata vouches for, if lawful seals could have led to it from our own.
    fn take(&mut self, cx: &mut Context, id: FragmentId, state: Fragment) -> Result<(), Rejection> {
        cx.effects.require(self.replica.replaced(id).map_or(Ok(()), Fragment::verify));
        self.replica.check_snapshot(id, &state, self.epoch())?;
        self.set_fragment(id, state);
        self.storage.note_gap();
        self.progress_at = cx.now;
        Ok(())
    }
}
