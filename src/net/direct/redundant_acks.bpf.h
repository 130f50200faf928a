// The table in which the loops tell the XDP program which acknowledgements they can do without. This is C,
// for both. A connection has one place in it, which another may take.
#pragma once

#include "net/direct/arrival.h"

enum { kRedundantAcksBits = 16 };

// Bare acknowledgements after `from`, by less than `span`, are redundant.
struct DirectAckRange {
  __u64 from_and_span;
  __u64 check;  // Matches for one connection only, and not if the two words are of different writes.
};

static inline __u64 direct_hash(const struct DirectKey* key) {
  __u64 hash = (__u32)key->remote_port << 16 | key->local_port;
  for (int word = 0; word < 4; ++word)
    hash = (hash ^ hash >> 32 ^ key->remote[word] ^ (__u64)key->local[word] << 32) * 0x9e3779b97f4a7c15;
  return hash;
}

static inline __u32 direct_place(__u64 hash) {
  return hash >> (64 - kRedundantAcksBits);
}

// `sequence` is the peer's own.
static inline __u64 direct_check(__u64 hash, __u32 sequence, __u64 from_and_span) {
  return (hash + sequence) ^ from_and_span;
}
