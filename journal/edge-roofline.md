# An edge core's roofline

## Acknowledgements in batches

A segment draws about 160 acknowledgements, and each millisecond in which one came ran its connection. Most runs found nothing to do, after fetching the connection from memory.
Now plain acknowledgements wait beside the connection's slot until one of them gives it something to do. It then gets them all, each with its own time of arrival.

In the model of `transfer_test.cc`, on twelve links from 5 to 400 Mbit/s and 3 to 100 ms, downloads took the same time to the microsecond. Runs for a segment fell from 254 to 27 at 25 Mbit/s and 20 ms, and from 32 to 20 at 400 Mbit/s.
