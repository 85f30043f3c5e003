# Listing

## Problem

Keys are placed by hash, so a page needs an answer from every primary. Asking 600 nodes for 1,000
keys each would move 600 times more records than the page holds.

## Options

Each node is asked for its expected share, plus four standard deviations, plus 3: about 9 keys at 600
nodes. Against scripted nodes, a page then takes fewer than 610 requests. A node that runs out is
asked again for four times as many.

That share is wrong with a delimiter, because every node has keys below every large common prefix.

1. The first version asked again only the node that had run out. The nodes would then have run out one
   at a time, with one round trip each. From the third round on, all that are low are now asked.
2. Skipping in the client alone still reads most keys below each prefix. Listing 1,000 prefixes of
   200 keys on six nodes took 350 ms and two pages. With the delimiter sent to the nodes, whose index
   scan seeks past each prefix, it takes 53 to 84 ms and one page. A plain page of 1,000 keys took 4
   to 7 ms. All are medians on a shared, busy machine.

A page that still needs 24 rounds is returned short, with a continuation, instead of timing out.
