# The measured budget on real links

## The question, written before borrowing machines

Apart puts the gateways, the station, the log and the load on the ranks' own host. They share its memory bandwidth, and
the kernel's work of receiving a packet runs on the sender's core. So one machine can't say two things:

1. With four ranks a core and real links, is the standard load served, and does the instrument agree with the status?
2. Does [sending in the slack](sending-in-the-slack.md) shorten the step, or only the sensor's reading of it?

The smallest cluster that answers them is Small: four nodes of eight cores, with 128 ranks.
