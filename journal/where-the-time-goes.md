# Where the time goes, at full size

The question, written before borrowing machines: when eight 8-core servers take the customer's 700,000 writes/s through a whole sale, with TLS and real disks, what do they spend their time on, and who is last?
One 32-core machine holds only half of that cluster, on three cores a node, with no network and its files in memory.
