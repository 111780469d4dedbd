# 1234. One tracker or relay for every stream

## The problem

A tracker or a relay took one stream's link. Matches are made by an API, at any time, so nobody can start a process for each on every rented machine.

## How it learns of streams

| Option | Against it |
|---|---|
| Give it the API's token | A rented machine could then end every match, and read every key. |
| A public list | It gives away unlisted streams, and needs a certificate to be believed. |
| **A list sealed with the key in the server's own link** | That link must be kept from viewers. |

It asks both servers once a second, and runs its role on a thread for each stream. If neither answers, it keeps what it has.

## Ports

A tracker shares one port among its streams, as the server does. A relay cannot: it receives video, which has no tag, and its parent is the same address for every stream.
Tagging video would take five bytes from every block. Trying each stream's keys in turn would multiply the cost of decrypting. Nobody is given a relay's port in advance, so each stream simply takes the next one.

A relay divides its cap with the server's `Pool`, by the audiences in the list. A share moves only in steps of 4%, since each move restarts the estimate of the uplink.
