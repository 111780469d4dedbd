# 256. A flag drops no other setting

**How it showed.** With `require-tickets = true` in the config file, `--hls` on the command line made the stream free, and nothing said so.

**The cause.** The command line won over every key that could not be used with it. In the same way `--advertise` or `--tls-cert` dropped `domain` and with it the automatic certificate, `--domain` dropped `tls-cert` and `advertise`, and `--require-tickets` dropped `hls`.
The argument parser also waives what an option requires if that conflicts with another, so `--hls --ticket-issuer FILE` started a free stream.

**The fix.** A flag wins over the same setting and no other. Three pairs are two ways to give one setting: `max-upload` and `no-upload`, `page` and `no-page`, and `http` and `lan`. Any other conflict is an error that names both.
`--hls` now conflicts with `--ticket-issuer` too.

**What it cost.** To use such a flag, the key must be taken out of the file.

**Tests.** `a_flag_never_drops_another_setting`, `hls_is_refused_beside_tickets_wherever_they_are_asked_for`, and `audit/cases/security/hls_flag_drops_require_tickets.py`.
