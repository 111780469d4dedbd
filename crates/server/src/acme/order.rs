//! One attempt to get a certificate, proving by TLS-ALPN-01 (RFC 8737) that the name is ours.

use std::io;
use std::pin::Pin;
use std::time::Duration;

use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::body::Bytes;
use instant_acme::{
    Account, AuthorizationStatus, BodyWrapper, BytesResponse, ChallengeType, HttpClient,
    Identifier, Key, NewOrder, Order, OrderStatus, Problem, RetryPolicy,
};
use rcgen::{CertificateParams, CustomExtension, KeyPair};
use swarmcast_node::http_client::metered;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;

use super::AcmeConfig;
use crate::Egress;
use crate::gateway::Tls;

/// How the order is polled while the authority works on it.
const POLLING: RetryPolicy = RetryPolicy::new().backoff(1.5).timeout(Duration::from_secs(60));

/// Why no certificate came.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("the authority could not verify the name: {}", detail(.0))]
    Unverified(Problem),
    #[error("the authority refused: {}", detail(.0))]
    Refused(Problem),
    #[error("the account's key cannot be kept: {0}")]
    Storage(io::Error),
    #[error("talking to the authority failed: {0}")]
    Exchange(#[from] io::Error),
}

fn detail(problem: &Problem) -> &str {
    problem.detail.as_deref().unwrap_or("it gave no reason").trim_end_matches('.')
}

impl From<instant_acme::Error> for Failure {
    fn from(error: instant_acme::Error) -> Self {
        match error {
            instant_acme::Error::Api(problem) => Self::Refused(problem),
            other => Self::Exchange(io::Error::other(other)),
        }
    }
}

impl Failure {
    pub(super) fn remedy(&self, AcmeConfig { domain, directory, folder }: &AcmeConfig) -> String {
        match self {
            Self::Unverified(_) => format!(
                "Check that every DNS record of {domain} leads to this machine, and that TCP port \
                 443 is open to everyone, with no proxy in front."
            ),
            Self::Refused(_) => "Check --domain, and the authority's rules and rate limits.".into(),
            Self::Storage(_) => format!("Check {} and its disk.", folder.display()),
            Self::Exchange(_) => format!("Check that this machine can reach {directory}."),
        }
    }
}

/// Returns the new chain and its key, in PEM.
pub(super) async fn place(
    config: &AcmeConfig,
    account_key: PrivatePkcs8KeyDer<'static>,
    tls: &Tls,
    egress: &Egress,
) -> Result<String, Failure> {
    // The authority finds the account by its key, or opens one, so only the key need be stored.
    let key = (Key::from_pkcs8_der(account_key.clone_key())?, account_key.into());
    let (account, _) = Account::builder_with_http(Box::new(MeteredClient(egress.clone())))
        .create_from_key(key, config.directory.to_string())
        .await?;
    let names = [Identifier::Dns(config.domain.clone())];
    let mut order = account.new_order(&NewOrder::new(&names)).await?;
    match accept_challenge(&mut order, &config.domain, tls).await {
        // A quick authority has tried the challenge, and failed it, by the time that it answers.
        Err(Failure::Refused(problem)) => {
            return Err(explain(&mut order, Some(problem.into())).await);
        }
        outcome => outcome?,
    }
    match order.poll_ready(&POLLING).await {
        Ok(OrderStatus::Ready) => {}
        outcome => return Err(explain(&mut order, outcome.err()).await),
    }
    let key = order.finalize().await?;
    let chain = order.poll_certificate(&POLLING).await?;
    Ok(format!("{chain}\n{key}"))
}

/// An authority that has verified the name lately sets no challenge.
async fn accept_challenge(order: &mut Order, domain: &str, tls: &Tls) -> Result<(), Failure> {
    let mut authorizations = order.authorizations();
    while let Some(mut authorization) = authorizations.next().await.transpose()? {
        if authorization.status == AuthorizationStatus::Pending {
            let mut challenge = (authorization.challenge(ChallengeType::TlsAlpn01))
                .ok_or_else(|| io::Error::other("it does not offer the TLS-ALPN-01 challenge"))?;
            let pem =
                challenge_certificate(domain, challenge.key_authorization().digest().as_ref())
                    .map_err(io::Error::other)?;
            tls.install_challenge(pem.as_bytes(), pem.as_bytes())?;
            challenge.set_ready().await?;
        }
    }
    Ok(())
}

/// A self-signed certificate that carries the challenge's `digest`, and its key.
fn challenge_certificate(domain: &str, digest: &[u8]) -> Result<String, rcgen::Error> {
    let (mut params, key) = (CertificateParams::new([domain.to_owned()])?, KeyPair::generate()?);
    params.custom_extensions.push(CustomExtension::new_acme_identifier(digest));
    Ok(params.self_signed(&key)?.pem() + &key.serialize_pem())
}

/// A failed order says little. The challenge says what the authority saw when it called.
async fn explain(order: &mut Order, error: Option<instant_acme::Error>) -> Failure {
    if let Some(Ok(mut authorization)) = order.authorizations().next().await
        && let Ok(state) = authorization.refresh().await
        && let Some(problem) = state.challenges.iter().find_map(|it| it.error.clone())
    {
        return Failure::Unverified(problem);
    }
    error.unwrap_or("it declared the order invalid".into()).into()
}

/// Sends the library's requests within the origin's cap.
struct MeteredClient(Egress);

impl HttpClient for MeteredClient {
    fn request(
        &self,
        request: Request<BodyWrapper<Bytes>>,
    ) -> Pin<Box<dyn Future<Output = Result<BytesResponse, instant_acme::Error>> + Send>> {
        let egress = self.0.clone();
        Box::pin(async move {
            let (head, body) = request.into_parts();
            let Ok(body) = body.collect().await;
            match metered::request(Request::from_parts(head, body.to_bytes()), &egress).await {
                Ok(response) => Ok(response.map(Full::new).into()),
                Err(error) => Err(instant_acme::Error::Other(error.into())),
            }
        })
    }
}
