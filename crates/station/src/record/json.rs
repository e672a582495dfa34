//! The record as JSON lines. Checkers outside the project rely on these names.

use relaywood_proto::{Entry, StationId, Verdict};
use serde_json::{Map, Value, json};

use super::{Applied, Fact, Line, Logged, refusal_reason};

impl Line {
    /// The line as one JSON object, given the station whose record it is in.
    pub fn to_json(&self, station: StationId) -> String {
        let (event, fields) = describe(&self.fact);
        let (at_us, fields) = (self.at_us, fields.to_string());
        // Spliced, so that every line starts with the same three keys.
        let (comma, rest) = (if fields == "{}" { "" } else { "," }, &fields[1..]);
        format!(r#"{{"station":{station},"at_us":{at_us},"event":"{event}"{comma}{rest}"#)
    }
}

fn describe(fact: &Fact) -> (&'static str, Value) {
    match fact {
        Fact::Start { incarnation, run, .. } | Fact::Continued { incarnation, run, .. } => {
            let event = if matches!(fact, Fact::Start { .. }) { "start" } else { "continued" };
            let incarnation = incarnation.to_string();
            (event, json!({ "incarnation": incarnation, "run": run.to_string() }))
        }
        Fact::Accepted(update) => ("accepted", logged(update)),
        Fact::Recovered(update) => ("recovered", logged(update)),
        Fact::Offered { round, manifest, checksum } => {
            let mut fields = verdicts(manifest);
            fields["round"] = json!(round);
            fields["checksum"] = json!(checksum);
            ("offered", fields)
        }
        Fact::Settled { id, outcome } => {
            let (round, verdict) = outcome.unzip();
            let (verdict, age) = (verdict.map(Verdict::name), verdict.and_then(Verdict::age));
            let id = id.to_string();
            ("settled", json!({ "id": id, "round": round, "verdict": verdict, "age": age }))
        }
        Fact::Heard { from, round, manifest } => {
            let mut fields = verdicts(manifest);
            fields["round"] = json!(round);
            fields["from"] = json!(from);
            ("heard", fields)
        }
        Fact::Applied(seal) => ("applied", applied(seal)),
        Fact::Stepped { round, moved } => ("stepped", json!({ "round": round, "moved": moved })),
        Fact::Restored { round, from } => ("restored", json!({ "round": round, "from": from })),
        Fact::Abandoned { stable } => ("abandoned", json!({ "stable": stable })),
        Fact::Parent { parent, reason } => {
            ("parent", json!({ "parent": parent, "reason": reason }))
        }
        Fact::Leading(leading) => ("leading", json!({ "leading": leading })),
        Fact::Rejected { peer, reason, count } => {
            ("rejected", json!({ "peer": peer, "reason": reason, "count": count }))
        }
        Fact::Trouble(message) => ("trouble", json!({ "message": message })),
        Fact::Stop => ("stop", Value::Object(Map::new())),
    }
}

fn logged(update: &Logged) -> Value {
    let Logged { id, fragment, base, weighting, quant_step, checksum, values, len } = update;
    let mut fields = json!({
        "id": id.to_string(), "fragment": fragment, "base": base, "quant_step": quant_step, "checksum": checksum,
        "weight": weighting.weight, "backlog": weighting.backlog, "capped": weighting.capped,
    });
    if let Some(values) = values {
        fields["values"] = json!(values.unpack(*len as usize).ok().map(|vector| vector.0));
    }
    fields
}

fn applied(seal: &Applied) -> Value {
    let mut fields = json!({
        "round": seal.round,
        "fragment": seal.fragment,
        "stations": seal.stations,
        "round_params": seal.round_params,
        "step": seal.step,
        "sum": seal.sum.to_string(),
        "checksum": seal.checksum,
        "state": seal.state.to_string(),
        "seal": seal.seal.to_string(),
        "term": seal.term,
        "stable": seal.stable,
        "elapsed_ms": seal.elapsed_ms,
        "period_us": seal.period_us,
        "signer": seal.signer,
        "amendments": seal.amendments,
    });
    if let Some(coarse) = seal.coarse {
        fields["coarse"] = json!({
            "change": coarse.change.to_string(),
            "optimiser": coarse.optimiser.map(|digest| digest.to_string()),
            "start": coarse.start,
        });
    }
    let mut verdicts = verdicts(&seal.manifest);
    for key in Verdict::NAMES {
        fields[key] = verdicts[key].take();
    }
    let refused = seal.manifest.iter().filter(|e| matches!(e.verdict, Verdict::Refused { .. }));
    for (refusal, entry) in fields["refused"].as_array_mut().into_iter().flatten().zip(refused) {
        refusal["reason"] = json!(refusal_reason(entry.verdict, seal.round_params));
    }
    fields
}

/// A manifest as three lists. The usual entry is only its id.
fn verdicts(manifest: &[Entry]) -> Value {
    let (mut full, mut down_weighted, mut refused) = (Vec::new(), Vec::new(), Vec::new());
    for Entry { id, verdict } in manifest {
        let stale = |age| json!({ "id": id.to_string(), "origin": id.origin, "age": age });
        match verdict {
            Verdict::Full => full.push(id.to_string()),
            Verdict::DownWeighted { age } => down_weighted.push(stale(age)),
            Verdict::Refused { age } => refused.push(stale(age)),
        }
    }
    json!({ "full": full, "down_weighted": down_weighted, "refused": refused })
}
