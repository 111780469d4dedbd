//! A TCP connection that pays the cap for every packet that it will cause, before it causes it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::{Egress, clock};

/// IPv6 and TCP headers, with options.
const HEADERS: usize = 72;
/// The kernel's own packets: its SYN, its FIN, and acknowledging the other end's FIN.
const CONNECTION_COST: usize = 3 * HEADERS;
/// One segment at a time, so that each can be paid for.
const SEGMENT: usize = 1_200;
/// The kernel's retransmissions cannot be seen from here, so one is allowed for in every eight.
const RETRANSMISSIONS: usize = 8;
const RETRY: Duration = Duration::from_millis(4);

/// The node's cap, and the shares of it that HTTP may take.
#[derive(Clone)]
pub(super) struct Budget {
    pub all: Egress,
    pub mail: Egress,
    pub files: Egress,
}

pub(super) struct Metered {
    stream: TcpStream,
    budget: Budget,
    /// Set while the response is a file, so that downloads never hold up the mail.
    sends_file: Arc<AtomicBool>,
    /// Bytes that the kernel sends by itself, which the next segment pays for.
    debt: usize,
    /// How much of the next segment the share, and then the whole cap, has been paid.
    paid: [usize; 2],
    pause: Option<Pin<Box<Sleep>>>,
}

impl Metered {
    pub fn new(stream: TcpStream, budget: Budget, sends_file: Arc<AtomicBool>) -> Self {
        Self { stream, budget, sends_file, debt: CONNECTION_COST, paid: [0; 2], pause: None }
    }

    fn try_pay(&mut self, cost: usize) -> bool {
        let Budget { all, mail, files } = &self.budget;
        let share = if self.sends_file.load(Ordering::Relaxed) { files } else { mail };
        [share, all].into_iter().zip(&mut self.paid).all(|(egress, paid)| {
            if *paid < cost && egress.take(clock::now(), cost - *paid) {
                *paid = cost;
            }
            *paid >= cost
        })
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.debt = (self.debt + HEADERS).min(SEGMENT / 2);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let segment = &bytes[..bytes.len().min(SEGMENT)];
        let packet = segment.len() + HEADERS;
        let cost = packet + packet / RETRANSMISSIONS + self.debt;
        // Paying only when the kernel has room keeps the payment close to the sending.
        ready!(self.stream.poll_write_ready(context))?;
        while !self.try_pay(cost) {
            ready!(self.pause.get_or_insert_with(|| Box::pin(sleep(RETRY))).as_mut().poll(context));
            self.pause = None;
        }
        let written = ready!(Pin::new(&mut self.stream).poll_write(context, segment));
        (self.debt, self.paid) = (0, [0; 2]);
        Poll::Ready(written)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Rate;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn every_byte_written_has_been_paid_for_from_the_cap_and_from_its_own_share() {
        let capped = || Egress::new(Some(Rate::kbps(1_000)));
        let budget = Budget { all: capped(), mail: capped(), files: capped() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let mut file = Metered::new(stream, budget.clone(), Arc::new(true.into()));
            file.write_all(&[0; 10 * SEGMENT]).await.unwrap();
        });
        let least = 10 * (SEGMENT + HEADERS) as u64;
        assert!(budget.all.sent() > least && budget.files.sent() > least);
        assert_eq!(budget.mail.sent(), 0);
    }
}
