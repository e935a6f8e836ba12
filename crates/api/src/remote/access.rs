//! Who may make which call over TCP.

use hyper::header::{AUTHORIZATION, HeaderMap};
use keelway_proto::{Refusal, Token};

use crate::limits::client::Role;

impl Role {
    /// Refuses every call that is not listed here, so a new one is local until someone decides otherwise.
    pub fn check_call(self, path: &str) -> Result<(), Refusal> {
        const KEELWAY: &str = "/keelway.v1.Keelway";
        let allowed: &[Self] = match path.rsplit_once('/').unwrap_or_default() {
            (KEELWAY, "Follow" | "Subscribe" | "Status" | "FetchBlock" | "History")
            | ("/grpc.health.v1.Health", "Check" | "Watch")
            | (
                "/grpc.reflection.v1.ServerReflection"
                | "/grpc.reflection.v1alpha.ServerReflection",
                "ServerReflectionInfo",
            ) => &[Self::Reader, Self::Host],
            (KEELWAY, "MayLead" | "Produce") => &[Self::Host],
            (KEELWAY, "SubmitFragments" | "SetTip" | "SetRoot" | "SetEpoch") => &[Self::Host],
            ("/shredstream.ShredstreamProxy", "SubscribeEntries") => &[Self::Entries],
            _ => &[],
        };
        let why = match self {
            _ if allowed.contains(&self) => return Ok(()),
            Self::Entries => "this port serves only SubscribeEntries",
            _ if allowed == [Self::Entries] => "this call is served only on `entries-listen`",
            _ if allowed == [Self::Host] => "this call needs the host's token",
            _ => "this call is served only on the node's Unix socket",
        };
        Err(Refusal::Forbidden(why.into()))
    }
}

/// The tokens of the API over TCP. With neither, anyone who reaches it may read.
#[derive(Clone, Debug, Default)]
pub struct Tokens {
    /// Allows the calls that read.
    pub read: Option<Token>,
    /// Allows those, and the host's calls.
    pub host: Option<Token>,
}

impl Tokens {
    pub(crate) fn role_of(&self, headers: &HeaderMap) -> Result<Role, Refusal> {
        let shown = headers.get(AUTHORIZATION).map(|it| it.as_bytes());
        let is_shown = |token: &Option<Token>| {
            token.as_ref().zip(shown).is_some_and(|(t, s)| t.is_shown_by(s))
        };
        if is_shown(&self.read) || (self.read.is_none() && self.host.is_none()) {
            Ok(Role::Reader)
        } else if is_shown(&self.host) {
            Ok(Role::Host)
        } else if shown.is_some() {
            Err(Refusal::BadToken("the node does not know this token".into()))
        } else {
            let why = "the node needs a token: pass --token-file, or the header `authorization: Bearer TOKEN`";
            Err(Refusal::BadToken(why.into()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_is_not_listed_is_refused_to_every_role() {
        let paths = ["/keelway.v1.Keelway/NewCall", "/other.Service/Status", "/", "", "Status"];
        for role in [Role::Reader, Role::Host, Role::Entries] {
            assert!(paths.iter().all(|path| role.check_call(path).is_err()));
        }
    }
}
