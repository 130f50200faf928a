# Handshakes and transfers on other threads

## The problem

At full count a region's return stalled 799,000 viewers. A returning shield takes about 1,400 connections at once. A handshake costs it 4.9 ms with P-384, which those machines' OpenSSL preferred,
so it owed 6.9 s on the loop that also streams the timeline.

## The choice

A connection stays with its loop, and lends its socket to a worker for one step of a handshake. The workers' niceness is 5, so on a shared core the loop comes first.
