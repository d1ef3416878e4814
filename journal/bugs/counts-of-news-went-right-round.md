# Counts of news went right round

**Found by** a tester (a model) who wrote none of the code. It is part of row V8 of the list of `a79917ef`.

**How it showed.** When all 256 inverters of a gateway saw one step of frequency, the cut waited for a renewal. With 255 it did not.

**Cause.** A frame counts news in one byte for each lane, and the gateway added one for each reading. A site adds up its children's counts, so news at 256 gateways hid in the same way.

**Fix.** A gateway adds at most one for each frame. Its parent also looks at the frame's wider counts, and takes a gain of over 255 there as news in every lane. Widening the lanes' counts would have cost bytes in every frame.

**Tests.** `news_at_any_number_of_gateways_at_once_shows_in_their_sum`, and the story `a_change_in_256_readings_at_once_is_not_noticed`. **Cost.** None.
