# A zone's loss on 600 hosts

## Question

Does the main job hold with default settings when each client has 600 links, the top key has its real rate, and 13,000 primaries move at once?
One machine cannot answer that. Its 32 cores carry a twentieth of the peak beside 600 processes, and 400 nodes then peer on the same cores.
