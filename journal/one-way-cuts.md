# Heard, or hearing, but not both

It follows [takeovers.md](takeovers.md) and [held-back-packets.md](held-back-packets.md). All figures are simulated. Steps that name no commit were measured in builds that were not committed one by one.

## The problem

The [fifth check](independent-checks.md#the-fifth) saw takeovers of up to 1.5 s, and substation controllers that were cut off taking sites from sound poles. In the worst cases
two of an area's three were *mute* together: they heard everybody, and only each other heard them. We had called that a split, working as designed, and a rarity.

`benches/held-back BINARY 1 100 pairs` plays only that, 400 times. **It moved 30 sound sites at every cut.** The pair were most of the area's depots, so they were "the side" that poles
should come to, and the third waited 600 ms before it dared take their sites.

## The idea

A split is silent both ways. A one-way cut is not: the holder's neighbours send `Missed` to all its site's hosts, and the holder is one of them. It had been throwing that away.
Now a holder that is out of touch and hears complaints tells its devices that it is alone, and takes no site from a live holder (`site/complaints.rs`).

| | takeovers over 1 s; median, ms | sound sites moved | |
| --- | --- | --- | --- |
| as it was | 44 of 415; 939 | 12,281 | The other 385 did not leave the pair in 2.5 s. |
| believe complaints | 0 of 800; 464 | 3,212 | |
| and ping once more after a long inquiry | 0; 464 | 61 | The rest had come *after* the heal: a reserve found the tree before it had pinged the holder again. |
| and send a heartbeat with every packet while out of touch (`81ace92`) | 1; 464 | 24 | Removed: see below. |
| a parent's complaint is enough even when in touch | 0; 460 | 15,095 | A stand-in complains of every child as it starts. |
| only from the parent that is believed (`7277f1a`) | 0; 442 | 234 | |
| and only if it insists (`c020897`) | 0; 441 | 13 | It is what mends a pole that is mute together with its anchor: 1,051 ms to 709 in the check's own scenario. |
| **as kept**, on seeds 2001 to 2100 | **0; 443**, and 639 at most | **25** | |

## What we got wrong

**A complaint does not say whose fault it is.** Each of these was found by review, after our own figures looked finished. No check of promises saw any of them, since a fail-safe breaks none.

- A *deaf* parent complains too. Its sound children believed it, and being its standbys, left it in place: 20 devices were in fail-safe for 14 s. So a complaint is now checked, by pinging the site's
  other hosts and depots. We had not thought to try a deaf controller, because a scenario's `one_way` makes only mute ones. It takes cutting off everybody else.
- That check first counted the dead as not answering, and the same stall came back with a deaf controller and two dead ones. Only those that are heard count.
- The extra heartbeats kept a deaf holder's standbys from ever finding it silent, which cost 0.7 s.
- Asking on links that had gone slow broke the test of traffic (10,007 packets, where it allows 9,952).

Trying deaf controllers also showed an older flaw. One waited 700 ms before it asked to be relieved, and in 7 of the cases tried its devices failed safe for up to half a second. A holder that hears
nobody now asks after two round trips, and none does. And a holder that hears nobody says that it is alone, whoever answered its last call: a reserve that held three sites had kept them all through a cut.

## What is left

- With one packet in four held back, 4 of 9,115 reactions that began with a cut took over 1 s, and 1 of 10,831 takeovers; the worst was 1,058 ms (seeds 2001 to 3000). That is no better than before.
- A pair that goes mute again and again still takes sound sites each time, with no fail-safe. So do two that are deaf together.
- Two deaf hosts of one site, or two mute ones with the third dead, can still cost a fail-safe of up to 2 s. On harsh links complaints are not sent, and a deaf substation controller cost 1 to 14 s.

`benches/held-back` has since been deleted. It is at commit `88b231a`.
