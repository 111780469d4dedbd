//! Asks the home router to forward a port, by PCP, NAT-PMP or UPnP, so that anyone can dial us.
//!
//! It asks for the same port outside as inside. That is the one which most routers give to what we
//! send, and so the one that trackers see and hand out.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use crab_nat::{
    InternetProtocol, PortMapping, PortMappingOptions, PortMappingType, TimeoutConfig, natpmp,
};
use igd_next::{AddPortError, Gateway, PortMappingProtocol::UDP, SearchOptions};
use tokio::runtime::{self, Runtime};

/// Short, so that a viewer that crashes does not leave its port open for long.
const LEASE_SECONDS: u32 = 600;
/// Also how soon a router that has restarted, or keeps saying no, is asked again.
const RENEW_AFTER: Duration = Duration::from_secs(120);
/// A first request may have been lost, or have found the router busy. Each retry waits twice as long.
const FIRST_RETRY_AFTER: Duration = Duration::from_secs(2);
const PCP_PATIENCE: TimeoutConfig = TimeoutConfig {
    initial_timeout: Duration::from_millis(250),
    max_retries: 1,
    max_retry_timeout: None,
};
const UPNP_PATIENCE: Duration = Duration::from_secs(2);
/// How long an exit waits for the port to be given back.
const RELEASE_PATIENCE: Duration = Duration::from_secs(1);

/// A port that the router forwards to us.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forward {
    /// Its address outside.
    pub public: SocketAddr,
    /// The name of the protocol that obtained it.
    pub by: &'static str,
}

/// Keeps a port forwarded, on a thread of its own, and gives it back when dropped.
pub struct PortMap {
    changes: Receiver<Option<Forward>>,
    running: Option<Sender<()>>,
}

impl PortMap {
    /// Starts asking on behalf of the UDP socket at `local`.
    pub fn start(local: SocketAddr) -> Self {
        let ((changed, changes), (running, dropped)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            let router = Router::serving(local);
            router.into_iter().for_each(|router| router.keep_forwarding(&changed, &dropped));
        });
        Self { changes, running: Some(running) }
    }

    /// What is forwarded now, if that has changed since the last call.
    pub fn poll(&self) -> Option<Option<Forward>> {
        self.changes.try_iter().last()
    }
}

impl Drop for PortMap {
    fn drop(&mut self) {
        self.running = None;
        while self.changes.recv_timeout(RELEASE_PATIENCE).is_ok() {}
    }
}

enum Lease {
    /// PCP, or NAT-PMP before it.
    Pcp(PortMapping),
    Upnp(Box<Gateway>),
}

struct Router {
    runtime: Runtime,
    local: SocketAddr,
    port: NonZeroU16,
}

impl Router {
    fn serving(local: SocketAddr) -> Option<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build().ok()?;
        Some(Self { runtime, local, port: NonZeroU16::new(local.port())? })
    }

    fn keep_forwarding(&self, changed: &Sender<Option<Forward>>, dropped: &Receiver<()>) {
        let (mut lease, mut told, mut retry_after) = (None, None, FIRST_RETRY_AFTER);
        loop {
            lease = (lease.and_then(|lease| self.renew(lease)))
                .or_else(|| self.ask_by_pcp())
                .or_else(|| self.ask_by_upnp());
            let forward = lease.as_ref().and_then(|lease| self.describe(lease));
            if std::mem::replace(&mut told, forward) != forward {
                let _ = changed.send(forward);
            }
            let pause = if forward.is_some() { RENEW_AFTER } else { retry_after };
            retry_after = (retry_after * 2).min(RENEW_AFTER);
            if dropped.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
                break;
            }
        }
        // If this fails, the lease runs out.
        match lease {
            Some(Lease::Pcp(mapping)) => drop(self.runtime.block_on(mapping.try_drop())),
            Some(Lease::Upnp(gateway)) => drop(gateway.remove_port(UDP, self.port.get())),
            None => {}
        }
    }

    /// The router on the same interface as our socket.
    #[cfg(not(any(target_os = "ios", target_os = "tvos")))]
    fn gateway(&self) -> Option<Ipv4Addr> {
        let subnets = getifs::interface_ipv4_addrs().ok()?;
        let ours = subnets.iter().find(|subnet| subnet.addr() == self.local.ip())?;
        let routes = getifs::route_ipv4_table().ok()?;
        let default = routes.iter().filter(|it| it.is_default() && it.index() == ours.index());
        default.filter_map(|route| route.gateway()).next()
    }

    /// iOS and tvOS have no public interface to the routing table, so only UPnP is tried there.
    #[cfg(any(target_os = "ios", target_os = "tvos"))]
    fn gateway(&self) -> Option<Ipv4Addr> {
        None
    }

    fn ask_by_pcp(&self) -> Option<Lease> {
        let gateway = self.gateway()?;
        let options = PortMappingOptions {
            external_port: Some(self.port),
            lifetime_seconds: Some(LEASE_SECONDS),
            timeout_config: Some(PCP_PATIENCE),
        };
        let (gateway, udp) = (gateway.into(), InternetProtocol::Udp);
        let by_pcp = PortMapping::new(gateway, self.local.ip(), udp, self.port, options);
        // A router that knows only NAT-PMP should say so, but may say nothing.
        let by_pmp = natpmp::port_mapping(gateway, udp, self.port, options);
        let granted = self.runtime.block_on(by_pcp).ok();
        granted.or_else(|| self.runtime.block_on(by_pmp).ok()).map(Lease::Pcp)
    }

    fn ask_by_upnp(&self) -> Option<Lease> {
        let mut search = SearchOptions::default();
        (search.bind_addr, search.timeout) = ((self.local.ip(), 0).into(), Some(UPNP_PATIENCE));
        self.renew(Lease::Upnp(igd_next::search_gateway(search).ok()?.into()))
    }

    fn renew(&self, mut lease: Lease) -> Option<Lease> {
        match &mut lease {
            Lease::Pcp(mapping) => self.runtime.block_on(mapping.renew()).ok()?,
            Lease::Upnp(gateway) => {
                let add = |seconds| {
                    gateway.add_port(UDP, self.port.get(), self.local, seconds, "Swarmcast")
                };
                match add(LEASE_SECONDS) {
                    Err(AddPortError::OnlyPermanentLeasesSupported) => add(0).ok()?,
                    outcome => outcome.ok()?,
                }
            }
        }
        Some(lease)
    }

    fn describe(&self, lease: &Lease) -> Option<Forward> {
        let (ip, port, by): (IpAddr, _, _) = match lease {
            Lease::Upnp(gateway) => (gateway.get_external_ip().ok()?, self.port, "UPnP"),
            Lease::Pcp(mapping) => match mapping.mapping_type() {
                PortMappingType::Pcp { external_ip, .. } => {
                    (external_ip, mapping.external_port(), "PCP")
                }
                PortMappingType::NatPmp => {
                    let asking = natpmp::external_address(mapping.gateway(), Some(PCP_PATIENCE));
                    (self.runtime.block_on(asking).ok()?.into(), mapping.external_port(), "NAT-PMP")
                }
            },
        };
        Some(Forward { public: (ip.to_canonical(), port.get()).into(), by })
    }
}
