# About 90 cookies gave 431 under HTTP/2

Found by an independent tester (a model). Chromium got 200 with 85 cookies of 15 bytes and 431 with 90, but 200 with 150 under HTTP/1.1.

Browsers send each cookie as a field of its own, and each counted towards the limit of 100 headers. The server now joins them into one header, as RFC 9113, section 8.2.3, asks. The limit on a head's size still covers them.
