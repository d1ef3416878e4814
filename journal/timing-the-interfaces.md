# Timing the interfaces

Only the control loop and a few of the keepers' steps had been timed. `benches/keepers/interfaces.py` times the command line, the API, what the console's pages ask for, and SCADA.
Nothing was made quicker here. The gaps are below, each with as much of its cause as was found.

## Method

    python3 benches/keepers/interfaces.py 1200 --alone --seed 7321        # and 110000
    python3 benches/keepers/interfaces.py 1200 --boards 30 --seed 7321
    python3 benches/keepers/interfaces.py 110000 --seed 7321

The builds are releases of `b5bc20b6` and `1dd232bf`, in turn, with a new cluster for each of the seeds 7321 to 7323. The program is `benches/keepers/program.rules`, and links have no delay.
Everything shared six cores with other work, on a machine of 32 whose load was 74 to 264. **So wall times are upper bounds, and only CPU can be compared between the builds.**

CPU is the client's and the servers' together. The servers are the five keepers, or all 30 controllers, and the row `idle` says what they use in a second anyway.
A `page` is one request through `poletop console`, with no browser, so drawing is not timed. A `first` row also pays for what the keeper must prepare.
The pages' other requests, for one feeder's model, the relations, the programs, the deploys and the overrides, never took over 44 ms. `scada` has two points for each feeder.

## The gaps, worst first

1. **An optional input that is absent stops a site from being summed.** A schedule with no row for now is enough. Hosts then send every device's report for the console's page of the grid,
   and each such site is listed as troubled. On 300 inverters and 12 controllers that page's answer was 27,429 bytes, with 9 sites troubled. With the schedule's two lines deleted it was 1,333, with none.
   That is 91 bytes for each inverter, which would be 10 MB at 110,000, where the summed answer has 0.38 MB. The answers are right.
   `vouch_for` in the controller's `inspect/checkup.rs` wants a reading of every input, and `heading` in the keeper's `census.rs` lists them all as required.
   The cure must still count the missing optional readings, which `sites` shows, so it changes what a host replies. It was not made.
   **The stand-in for depots hides this,** since it makes up a reading for every input. Its figures for `status` and the pages, here and [at a million](keepers-at-a-million.md), are of a grid with none absent.
2. **The first look at a view of the whole grid takes 3 to 4 CPU-seconds,** for 1,505 rows and 27 kB. Asking for all 110,000 setpoints next takes 0.3 s, so that is about what gathering costs.
   The rest is the reference being made ready for the whole grid. By the code, `Inspector::world_of` does that again at each revision, so after any fact. One row by its key takes 10 ms.
3. **SCADA's 3,010 points keep 0.4 of a core busy,** nearly all of it at the keepers: about 1.5 s for each poll, since each runs the reference on every feeder. In proportion, a million inverters would need 14 CPU-seconds in each 4 s.
   The masters do not notice: all points are read from memory in 3 to 20 ms, and a command is saved in 46 to 122 ms.
4. **`check --grid`, `explain` and `eval` take 22 to 49 µs for each inverter,** on a grid whose files have 4.5 MB. The cost for each is about the same at 1,200. The profiles are flat:
   the largest shares are 19% for the reference's `Table::matching` in `eval`, and 11% for placing hosts in `check`.
5. **`put` takes twice the CPU that it did** on the large grid, 100 ms against 50, and on the small one it took 74 to 223 ms against 36 to 82. That was not traced.
6. **`why` takes 0.6 to 2.4 s with no delay on any link.** That is waiting, not work. Only an answer that is made after the hosts begin to remember their steps can be followed, and a calm feeder renews about once a second.

## 1,200 inverters, on 30 real controllers

The first run of `b5bc20b6` asked the API at the wrong port, so a fourth was made, with the seed 7324. Its API rows are of the last three.

| ms | wall | CPU | `1dd232bf`: wall | CPU | answer, kB |
| --- | --- | --- | --- | --- | --- |
| check | 12; 23; 13 | 5; 7; 7 | 12; 17; 10 | 6; 5; 4 | |
| check --grid | 55; 96; 94 | 51; 59; 60 | 124; 69; 68 | 58; 60; 44 | |
| explain | 48; 109; 72 | 42; 58; 46 | 62; 59; 89 | 46; 51; 45 | 5 |
| eval | 56; 71; 67 | 26; 26; 24 | 28; 31; 47 | 21; 21; 24 | 32 |
| idle | 1,000; 1,000; 1,004; 1,000 | 305; 359; 314; 367 | 1,003; 1,000; 1,000 | 326; 322; 386 | |
| first status | 235; 211; 266; 220 | 247; 245; 236; 240 | 328; 233; 214 | 220; 209; 242 | |
| first why | 1,500; 2,392; 1,465; 1,450 | 520; 747; 446; 445 | 1,937; 1,822; 1,186 | 521; 545; 387 | 1 |
| first put | 204; 149; 223; 131 | 140; 159; 148; 129 | 73; 50; 36 | 72; 83; 85 | |
| status | 253; 180; 222; 228 | 188; 188; 158; 199 | 217; 177; 176 | 155; 164; 191 | |
| why | 856; 1,430; 799; 569 | 351; 511; 244; 233 | 669; 1,045; 603 | 203; 356; 251 | 1 |
| put | 188; 74; 144; 152 | 142; 116; 131; 125 | 82; 36; 36 | 89; 86; 63 | |
| history | 18; 17; 32; 31 | 22; 25; 31; 45 | 32; 15; 17 | 28; 32; 31 | |
| why, on another feeder | 1,209; 980; 1,400; 1,240 | 443; 307; 359; 351 | 1,112; 1,601; 738 | 308; 488; 362 | 1 |
| first page devices?summed=true | 878; 175; 207; 172 | 293; 193; 144; 119 | 368; 168; 226 | 201; 121; 156 | 109 |
| first page devices?of=feeder:f1 | 43; 220; 61; 222 | 29; 70; 36; 96 | 74; 204; 101 | 48; 84; 64 | 13 |
| page devices?summed=true | 168; 151; 186; 176 | 130; 158; 122; 131 | 155; 155; 152 | 114; 157; 129 | 110 |
| page sites?troubled=true | 136; 161; 141; 150 | 84; 94; 96; 80 | 159; 160; 136 | 80; 95; 64 | 12 |
| page devices?of=feeder:f1 | 90; 216; 60; 194 | 53; 77; 37; 76 | 71; 203; 149 | 32; 70; 55 | 13 |
| page sites | 140; 270; 158; 273 | 106; 183; 78; 195 | 126; 264; 241 | 67; 164; 135 | 14 |
| page why/f1i9 | 809; 1,425; 765; 1,031 | 261; 448; 186; 346 | 637; 1,015; 595 | 162; 319; 215 | 39 |
| scada --check, 32 points | 209; 195; 430; 494 | 170; 194; 314; 314 | 268; 189; 224 | 188; 148; 178 | |
| scada, until all are valid | 154; 249; 275; 332 | 111; 184; 196; 224 | 322; 248; 255 | 199; 198; 200 | |
| scada, 12 s of polling the grid | 12,001; 12,000; 12,000; 12,005 | 2,826; 3,564; 3,118; 3,081 | 12,004; 12,000; 12,000 | 2,501; 3,464; 3,560 | |
| Modbus, all points | 0; 0; 0; 0 | 2; 4; 4; 0 | 2; 0; 0 | 3; 5; 3 | |
| DNP3, all points | 0; 0; 0; 0 | 2; 8; 1; 1 | 4; 0; 0 | 5; 4; 5 | |
| Modbus command | 65; 59; 34; 68 | 92; 125; 66; 84 | 64; 48; 49 | 66; 109; 93 | |
| DNP3 command | 98; 97; 44; 98 | 81; 89; 64; 84 | 100; 55; 61 | 76; 78; 68 | |
| deploy | 456; 351; 311; 367 | 356; 400; 377; 370 | 414; 331; 306 | 325; 403; 303 | |
| why, after a deploy | 2,343; 2,135; 2,140; 2,140 | 1,354; 1,347; 1,389; 1,368 | 1,765; 1,444; 1,697 | 1,313; 1,761; 1,682 | 1 |
| API status | 5; 9; 7 | 6; 9; 5 | 11; 6; 6 | 8; 6; 6 | |
| API facts | 9; 22; 9 | 9; 16; 14 | 7; 8; 9 | 9; 9; 12 | |
| API history | 6; 15; 8 | 5; 12; 10 | 12; 6; 6 | 4; 8; 8 | 4 |
| API rows/peak?key=f4 | 59; 57; 32 | 26; 31; 29 | 63; 60; 36 | 21; 36; 21 | |
| API rows/peak | 79; 251; 130 | 97; 176; 98 | 116; 74; 85 | 104; 101; 103 | |
| API rows/limit | 12; 205; 41 | 8; 113; 25 | 68; 19; 17 | 31; 16; 8 | 26 |
| API devices | 31; 222; 157 | 16; 152; 81 | 80; 31; 38 | 62; 25; 19 | 65 |
| API model | 8; 27; 18 | 11; 19; 12 | 16; 12; 12 | 13; 9; 10 | 59 |
| API backup | 11; 20; 19 | 15; 26; 19 | 22; 10; 12 | 20; 16; 15 | 43 |

## 110,000 inverters, on five real keepers and the stand-in

| ms | wall | CPU | `1dd232bf`: wall | CPU | answer, kB |
| --- | --- | --- | --- | --- | --- |
| check | 11; 13; 11 | 7; 6; 6 | 15; 11; 7 | 6; 7; 4 | |
| check --grid | 2,915; 6,055; 4,569 | 4,301; 5,381; 4,658 | 3,873; 6,792; 4,154 | 4,755; 5,968; 5,219 | |
| explain | 2,336; 3,559; 2,438 | 3,646; 4,231; 3,896 | 2,721; 2,303; 1,553 | 3,461; 3,436; 3,480 | 6 |
| eval | 3,552; 7,944; 3,872 | 2,726; 3,368; 2,373 | 5,591; 5,716; 2,722 | 2,876; 3,213; 2,619 | 3,116 |
| first deploy, until at depots | 10,715; 19,614; 10,085 | 19,524; 20,011; 31,443 | 13,626; 6,707; 8,272 | 17,740; 15,034; 23,219 | |
| idle | 1,000; 1,003; 1,000 | 39; 36; 50 | 1,004; 1,000; 1,000 | 35; 49; 45 | |
| first status | 728; 799; 295 | 374; 414; 440 | 672; 297; 276 | 409; 414; 388 | |
| first put | 190; 174; 78 | 85; 97; 104 | 87; 53; 47 | 48; 66; 51 | |
| status | 159; 265; 79 | 110; 134; 139 | 343; 90; 67 | 141; 139; 104 | |
| put | 194; 205; 71 | 95; 105; 104 | 130; 33; 33 | 50; 53; 45 | |
| history | 29; 26; 22 | 19; 25; 27 | 39; 20; 14 | 25; 28; 22 | |
| first page devices?summed=true | 887; 788; 417 | 487; 602; 530 | 2,047; 414; 485 | 732; 545; 495 | 384 |
| first page devices?of=feeder:f1 | 177; 162; 90 | 86; 105; 105 | 360; 92; 91 | 121; 114; 103 | 74 |
| page devices?summed=true | 107; 253; 69 | 54; 83; 81 | 282; 74; 78 | 87; 84; 77 | 382 |
| page sites?troubled=true | 77; 137; 38 | 42; 58; 52 | 219; 33; 39 | 58; 54; 51 | |
| page devices?of=feeder:f1 | 39; 63; 22 | 8; 11; 11 | 73; 18; 20 | 10; 11; 10 | 74 |
| page sites | 149; 239; 90 | 83; 100; 106 | 327; 74; 69 | 103; 96; 78 | 3,404 |
| API status | 8; 14; 11 | 2; 2; 5 | 16; 5; 5 | 3; 2; 2 | |
| API facts | 40; 59; 38 | 31; 46; 54 | 94; 32; 25 | 43; 54; 41 | |
| API history | 11; 8; 6 | 4; 7; 5 | 21; 7; 8 | 5; 8; 4 | 4 |
| API rows/peak?key=f4 | 31; 32; 15 | 7; 10; 10 | 45; 14; 15 | 11; 7; 9 | |
| API rows/peak | 5,487; 4,906; 2,743 | 3,066; 3,877; 3,392 | 9,989; 2,425; 2,648 | 3,818; 3,039; 3,170 | 27 |
| API rows/limit | 305; 347; 258 | 223; 361; 260 | 1,706; 263; 309 | 708; 279; 312 | 3,104 |
| API devices | 517; 649; 565 | 524; 670; 589 | 1,679; 614; 609 | 1,019; 645; 618 | 10,892 |
| API model | 146; 178; 172 | 135; 173; 177 | 178; 166; 154 | 148; 167; 150 | 6,283 |
| API backup | 382; 450; 555 | 383; 475; 581 | 493; 441; 429 | 445; 465; 449 | 3,162 |
| scada --check, 3010 points | 4,045; 4,555; 3,681 | 3,273; 4,088; 4,079 | 13,287; 3,339; 4,783 | 4,650; 3,723; 4,304 | 56 |
| scada, until all are valid | 1,207; 747; 1,136 | 1,501; 1,604; 1,446 | 2,719; 533; 593 | 1,904; 1,381; 1,551 | 12 |
| scada, 12 s of polling the grid | 12,003; 12,000; 12,000 | 4,267; 5,073; 5,082 | 12,000; 12,000; 12,000 | 5,254; 5,312; 4,623 | |
| Modbus, all points | 3; 7; 20 | 2; 22; 10 | 10; 5; 5 | 10; 4; 16 | 12 |
| DNP3, all points | 4; 4; 6 | 2; 11; 3 | 11; 3; 6 | 3; 4; 14 | 15 |
| Modbus command | 59; 56; 46 | 47; 144; 73 | 127; 67; 55 | 56; 69; 119 | |
| DNP3 command | 122; 57; 114 | 63; 142; 89 | 268; 120; 58 | 79; 66; 164 | |
| deploy | 9,184; 6,998; 6,953 | 14,584; 13,599; 13,489 | 15,082; 12,497; 6,857 | 10,264; 15,286; 13,317 | |

## What was not timed

- `why` on the large grid. The stand-in does not answer its questions, so it gives up after 6 s.
- IEC 104, a browser's drawing, and many consoles or viewers at once.
- The historian, and a `history` of more than a few changes.
