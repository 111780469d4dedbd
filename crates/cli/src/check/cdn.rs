//! Recognising a CDN by its answers, so that a remedy can name its own setting.

use swarmcast_node::http_client::probe::Reply;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cdn {
    CloudFront,
    Cloudflare,
    Fastly,
    Varnish,
    /// Probably our own nginx.
    Other,
}

impl Cdn {
    pub fn of(reply: &Reply) -> Self {
        let via = reply.header("via").to_ascii_lowercase();
        if via.contains("cloudfront") {
            Self::CloudFront
        } else if reply.header("server") == "cloudflare" {
            Self::Cloudflare
        } else if reply.header("x-served-by").starts_with("cache-") {
            Self::Fastly
        } else if via.contains("varnish") {
            Self::Varnish
        } else {
            Self::Other
        }
    }

    /// For one that does not ask this stream's origin.
    pub fn set_origin(self) -> &'static str {
        match self {
            Self::Other => {
                "Install edge-nginx.conf and edge-trust.pem from the origin's data folder there, and reload nginx."
            }
            _ => {
                "Point it at this stream's origin, with what is in the file edge-key. Turn off any error pages of its own."
            }
        }
    }

    pub fn send_key(self) -> String {
        let setting = match self {
            Self::CloudFront => " Use the origin's \"Add custom header\".",
            Self::Cloudflare => " Use a Request Header Transform Rule.",
            Self::Fastly => " Add a header of the type Request.",
            Self::Varnish => " Set it in vcl_backend_fetch.",
            Self::Other => "",
        };
        format!(
            "Have it send the header Swarmcast-Edge-Key, with what is in the file edge-key.{setting}"
        )
    }

    /// For one that cannot connect to the origin in this `role`.
    pub fn connect(self, role: &str) -> String {
        let certificate = match self {
            Self::Other => String::from(
                " Reload it if that has moved. It fetches by HTTPS, so a proxy before it must show edge-certificate.pem.",
            ),
            Self::Varnish => String::new(),
            _ => format!(
                " A CDN trusts only public certificates, so give the {role} --domain or --tls-cert."
            ),
        };
        format!("Let the cache connect to the {role}'s TCP port.{certificate}")
    }

    /// For one that asks the wrong one of two origins.
    pub fn route(self) -> &'static str {
        match self {
            Self::CloudFront => {
                "See that both run, and put them in an origin group whose failover criteria are 404, 502, 503 and 504."
            }
            Self::Cloudflare => {
                "Add an Origin Rule that sends the standby every path that matches /edge/[0-9]+-[89a-f], and no other."
            }
            Self::Fastly => {
                "Give the standby's host the request condition req.url ~ \"/edge/[0-9]+-[89a-f]\"."
            }
            Self::Varnish => {
                "In vcl_backend_fetch, choose the standby if bereq.url ~ \"/edge/[0-9]+-[89a-f]\"."
            }
            Self::Other => self.set_origin(),
        }
    }

    pub fn keep_no_errors(self) -> &'static str {
        match self {
            Self::CloudFront => "Set the error caching minimum TTL to 0.",
            Self::Cloudflare => {
                "In its Cache Rule, have Edge TTL use the cache-control header, with no status code TTL."
            }
            _ => "Have it obey the origin's Cache-Control, with no TTL of its own for errors.",
        }
    }

    /// For one that refuses a program.
    pub fn admit_apps(self) -> &'static str {
        match self {
            Self::CloudFront => "In AWS WAF, allow /edge/ ahead of any rules for bots and rates.",
            Self::Cloudflare => "Turn Bot Fight Mode off, and have /edge/ skip every challenge.",
            _ => "Exempt /edge/ from its firewall's rules, since apps can answer no challenge.",
        }
    }

    pub fn pass_hls_queries(self) -> &'static str {
        match self {
            Self::CloudFront => {
                "Give /hls/* a cache policy that includes the query strings _HLS_msn and _HLS_part."
            }
            _ => "Have it pass on _HLS_msn and _HLS_part, and put them in its cache key.",
        }
    }
}
