# How a browser logs in

## The problem

The API is mutual TLS under a private authority, with Ed25519 throughout, and each change is signed by the operator's
key. A browser has none of that. It does not even get as far as a warning page: Chromium, told to ignore certificate
errors and sent to a keeper's port, ends with `ERR_SSL_PROTOCOL_ERROR`. I did not find out which of the Ed25519
certificate and the demand for the client's it balks at.

The login had to keep three things true: the history says who, roles hold, and a stolen substation controller cannot
sign a change as an operator (`docs/threat-model.md`).

## Options

Only the last was built. The others were turned down on paper.

| Option | Why not |
| --- | --- |
| Client certificates in the browser | A second, P-256 authority, and two imports into each browser before the demo opens. A page cannot sign with such a key, so changes would be unsigned. |
| A signed token, shown to a second port on each keeper | That port needs a certificate that browsers trust. Tokens expire by a wall clock, which boards do not have. The keeper would vouch for changes, and so could forge them. |
| A WebCrypto key, to which the operator's key delegates | The same port and clock, and a second kind of signature in the history. The page's address is one keeper's, so it dies with that keeper. And the keeper writes the code that uses the key. |
| **A relay on the operator's machine** | Chosen. |

`poletop console` listens on loopback, where there is no certificate to distrust. It is the same client as every other
command, so the keepers gained one route, for files, and no new way in. It finds another keeper when one dies: a test
kills the leader under an open page. The price is that an operator needs `poletop` on their machine. There is no console
for a phone.

## The page is code that can have things signed

If the relay passed on whatever page a keeper served, a stolen keeper could deploy under the operator's name. So the
relay lets a file through only if it equals its own build's copy (`crates/console/tests/stolen_keeper.rs`). That also
keeps a page from running against keepers that it was not built for. It has a cost: after an upgrade that changes the
page, the operator's `poletop` must be upgraded too. Serving the relay's copy without asking would be simpler, and
would lose only that check.

## Loopback is not private

Other users of the machine, and any page in the browser, can reach the port. Hence the link.

- Its code comes after `#`, and works once, since it stays behind in the terminal and the browser's history.
- The session's token is in `localStorage` and goes in a header. Cookies are shared between all ports of a host, so any
  other local server would be sent one. With no cookie, forged requests and rebound names gain nothing.
- **Left open:** the browser is started with the link as an argument. Another user who reads that and is quicker gets the
  session. The operator then sees "That link is used up". `--no-open` avoids it.

## What went wrong

My content security policy blocked the editor's red underlines, which are `data:` images. The test passed, because it
looked for the mark's element. I saw it in a screenshot. Now anything that the policy blocks fails the tests.

## What twenty consoles cost

100 controllers and 3,800 inverters (`generate lakeshore --controllers 100 --seed 7`), the `healthy` scenario of
`benches/scenarios --seconds 40`, a dev build, and `benches/consoles w/operators/view.toml --seconds 38`. The 32-core
machine was shared and very busy. These are all the pairs that I ran on this grid.

| Pair | Load | Reaction p50 / p99, none | With twenty |
| --- | --- | --- | --- |
| One after the other | 182, then 258 | 50 / 64 ms | 54 / 131 ms |
| Side by side; both void, with the plant over 40 ms late | 199 | 56 / 310 ms | 58 / 681 ms |
| Side by side | 132 | 50 / 130 ms | 50 / 157 ms |

The median hardly moves. The p99 was higher in all three, and this machine cannot say whether the consoles or the load
did that. No promise was broken, and no call failed. In the last pair the busiest controller went from 5% of a core to
16%, the largest from 35 MB to 96 MB, and the median pole from 2.0 to 3.5 kB/s.

The grid view fetches every device: 230 kB an answer here, and so about 2.3 MB on Lakeshore, each 5 s. Sums by feeder
on the keeper would make that small. They are not built.

## At full size, and on a real feeder

The grid's page had seen 520 feeders only with made-up readings. `console/tests/tour.js` was run against 1,000 processes and
38,000 inverters twice, and against J1, on a shared machine.

| page, ms until drawn | Lakeshore, load 180 to 270 | Lakeshore, load up to 400 | J1 |
| --- | --- | --- | --- |
| The grid, from logging in | 3,200 | 7,200 | 1,400 |
| The feeder of 800 inverters | 1,000 | 3,500 | 600 |
| Why | 2,100 | 8,100 | 1,600 |
| Controllers | 1,000 | 3,700 | 300 |
| The plan | 900 | 3,000 | 900 |
| A shadow, saved and compared | 4,900 | 12,100 | 2,400 |

In the second run the controller that the tour killed was a keeper, and the grid's page then took 15 s to come back. We did
not find how much of that was the load.

Made-up readings had hidden the worst fault. A controlled feeder sits at its target, so half of the tiles said 1.047 in the
same blue, and "worst first" was in order of name. Tiles now have a bar for what is withheld, and the table is sorted by it.
There was also no way from a customer's inverter to its feeder, and a table's heading scrolled out of sight.

J1's diagram was a grey comb of 3,433 buses, with no inverter to be seen or clicked. Neighbouring buses are now drawn as one, which gives 85 stretches.

## Working on it

The page is in `console/`: TypeScript, Preact, CodeMirror and uPlot. The login is in `crates/cli/console`. `console/dist` is
committed, so that `cargo build` needs no Node. After a change, run `npm run build` there, and `scripts/test-console`,
which leaves screenshots in `target/screenshots`. `console/tests/tour.js` photographs every page of a larger run, and
`benches/consoles` holds twenty consoles open against a cluster.
