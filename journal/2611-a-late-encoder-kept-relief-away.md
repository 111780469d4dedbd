# 2611. A late encoder kept a standby or a backup off air

Found by the fifth outside check, in the changes of journals [2600](2600-a-backlog-is-never-dropped.md) and [2601](2601-a-backlog-after-a-reconnection.md).

| What happened | Cause | Fix | Script |
|---|---|---|---|
| A standby whose feed was a second later never took over from a slow one | It begins only after the other's last video, and the hang-up had ended that | An origin whose partner has input stops signing an encoder that it has given up on, and still saves it | `standby_never_relieves_a_slow_feed.py` |
| A backup never relieved an encoder that had reconnected late | The choice of encoder saw only that connection's lag | It is told the whole lag | `backup_never_relieves_a_reconnected_encoder.py` |
| A backlog played as live beside a dead connection, or at a second try | The first came through the reserve, and the second passed for a restart | Both keep the old clock | `backlog_after_a_second_try_plays_as_live.py` |

**Cost.** The log and the replay lack what is withheld, if the standby cannot take over either. Such a standby still waits until the origin gives up, as in 0.5.0.
