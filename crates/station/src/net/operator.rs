//! The operator's requests to a station. Each connection carries one request and one reply.

use std::io;
use std::time::Duration;

use relaywood_proto::{
    AdminCommand, FragmentId, Metadata, Micros, Node, SealedMetadata, StationId, Status, Version,
};
use serde::{Deserialize, Serialize};

use super::greeting::{self, Answer, Hello, MAX_GREETING_LEN};
use super::tls::{Tls, TlsConnection};
use super::transport::{Tcp, Transport};
use crate::shared::Shared;

/// Room for the metadata of a very large run.
const MAX_LEN: usize = 16 << 20;
/// How long a fragment of a checkpoint may take to arrive.
pub const UPLOAD_LIMIT: Duration = Duration::from_secs(120);

/// What the operator can ask.
#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// Only reply.
    Status,
    /// Send the newest seal and the metadata.
    Metadata,
    /// Have this command sealed. Only the leader can.
    AdminCommand(Box<AdminCommand>),
    /// Go on from this metadata, under a new council.
    Refound(Box<SealedMetadata>),
    /// Say which versions the stations speak. Only the leader knows of them all.
    Builds,
    /// Take this fragment of a rollback's checkpoint, and say which is wanted next.
    Checkpoint(Option<(FragmentId, Vec<f32>)>),
}

/// Every reply has the station's status, taken after it has dealt with the request.
#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub status: Status,
    pub epoch: u32,
    pub found: Found,
}

/// What was asked for besides.
#[derive(Serialize, Deserialize)]
pub enum Found {
    Nothing,
    Metadata(Box<SealedMetadata>),
    Builds(Vec<(StationId, Version)>),
    Wanted(FragmentId),
}

impl Found {
    pub fn metadata(self) -> Option<SealedMetadata> {
        if let Found::Metadata(metadata) = self { Some(*metadata) } else { None }
    }
}

/// The station's side, once the caller has proved to be the operator.
pub async fn serve(stream: &mut TlsConnection, shared: &Shared) -> io::Result<()> {
    let fragment_len = size_of::<f32>() * shared.node.lock().chain().layout().longest();
    let request = greeting::receive(stream, MAX_LEN + fragment_len).await?;
    let reply = {
        let mut node = shared.node.lock();
        answer(&mut node, shared.now(), request)
    };
    greeting::send(stream, &reply).await
}

fn answer(node: &mut Node, now: Micros, request: Request) -> Result<Reply, String> {
    let nothing = |()| Found::Nothing;
    let found = match request {
        Request::Status => Ok(Found::Nothing),
        Request::Metadata => {
            Ok(node.chain().sealed_metadata().map(Box::new).map_or(Found::Nothing, Found::Metadata))
        }
        Request::AdminCommand(command) => node.handle_command(now, *command).map(nothing),
        Request::Refound(start) => node.handle_refounding(now, *start).map(nothing),
        Request::Builds => Ok(Found::Builds(node.builds())),
        Request::Checkpoint(part) => node
            .handle_checkpoint(now, part)
            .map(|wanted| wanted.map_or(Found::Nothing, Found::Wanted)),
    };
    let found = found.map_err(|rejection| format!("the request {rejection}"))?;
    Ok(Reply { status: node.status(), epoch: node.chain().metadata().admin.epoch(), found })
}

/// The operator's side.
pub async fn ask(
    tls: &Tls,
    Metadata { roster, admin, .. }: &Metadata,
    station: StationId,
    request: &Request,
) -> io::Result<Reply> {
    let entry = &roster.0[station.index()];
    let address = entry.address.as_ref().ok_or_else(|| io::Error::other("it only dials out"))?;
    let mut stream = tls.connect(Tcp.dial(station, address).await?, &entry.key).await?;
    greeting::send(&mut stream, &Hello::new(admin.run, admin.version)).await?;
    greeting::receive::<Answer>(&mut stream, MAX_GREETING_LEN).await?.map_err(io::Error::other)?;
    greeting::send(&mut stream, request).await?;
    greeting::receive::<Result<Reply, String>>(&mut stream, MAX_LEN)
        .await?
        .map_err(io::Error::other)
}
