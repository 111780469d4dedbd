//! What a match has cost: the totals that an origin keeps in `DIR/bill.json`.

mod edge_log;
mod file;
mod idle;
mod ledger;
pub mod logged;
mod parts;
mod prices;
mod saved;
pub mod summary;

pub use self::file::{BillFile, begin_by_log, open, open_for_origin};
pub use self::idle::IdleBill;
pub use self::ledger::Ledger;
pub use self::parts::Parts;
pub use self::prices::{Prices, parse_price};
use self::saved::SET_ASIDE;
pub use self::saved::{Bill, FILE};
