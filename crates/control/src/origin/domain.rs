//! `--domain`: one name and port 443 for everything, with a certificate that the origin gets itself.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::Path;

use swarmcast_server::acme::{AcmeConfig, Uri};

/// An authority verifies a name on this port only, and strict firewalls let viewers reach no other.
const HTTPS_PORT: u16 = 443;
const LETS_ENCRYPT: &str = "https://acme-v02.api.letsencrypt.org/directory";

#[derive(clap::Args)]
#[group(id = "domain_args")]
pub struct Args {
    /// This machine's name in DNS. The origin serves everything on port 443, and gets and renews a
    /// certificate by itself. Using it accepts the certificate authority's terms of service
    #[arg(long, value_name = "NAME", value_parser = parse_domain)]
    #[arg(conflicts_with_all = ["advertise", "tls_cert", "tls_key"])]
    domain: Option<String>,
    /// The ACME directory of the authority to ask [default: Let's Encrypt's]
    #[arg(long, value_name = "URL", requires = "domain", value_parser = parse_directory)]
    acme_directory: Option<Uri>,
}

impl Args {
    /// What viewers know this host as. A router may forward that port to any other.
    pub fn public_name(&self) -> Option<String> {
        self.domain.as_ref().map(|domain| format!("{domain}:{HTTPS_PORT}"))
    }

    /// Where to listen, unless `--listen` says otherwise. An authority prefers IPv6 if the name has it.
    pub fn default_listen(&self) -> Option<SocketAddr> {
        let has_ipv6 = || UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
        self.domain.as_ref().map(|_| match has_ipv6() {
            true => (Ipv6Addr::UNSPECIFIED, HTTPS_PORT).into(),
            false => (Ipv4Addr::UNSPECIFIED, HTTPS_PORT).into(),
        })
    }

    pub fn acme(&self, data: &Path) -> Option<AcmeConfig> {
        Some(AcmeConfig {
            domain: self.domain.clone()?,
            directory: self.acme_directory.clone().unwrap_or(Uri::from_static(LETS_ENCRYPT)),
            folder: data.join("acme"),
        })
    }
}

fn parse_domain(text: &str) -> Result<String, &'static str> {
    let name = text.strip_suffix('.').unwrap_or(text).to_ascii_lowercase();
    let is_label = |label: &str| {
        !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || c == '-')
    };
    let is_name = name.split('.').all(is_label) && name.parse::<IpAddr>().is_err();
    is_name.then_some(name).ok_or("write only a host name, such as live.example.org")
}

fn parse_directory(text: &str) -> Result<Uri, &'static str> {
    let url = text.parse().ok().filter(|url: &Uri| url.scheme_str() == Some("https"));
    url.ok_or("write an https:// address")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_domain_is_a_host_name_and_nothing_more() {
        assert_eq!(parse_domain("Live.Example.org.").unwrap(), "live.example.org");
        for text in ["", "https://a.org", "a.org:443", "192.0.2.1", "*.a.org", "../a", "a..org"] {
            assert!(parse_domain(text).is_err(), "{text}");
        }
    }
}
