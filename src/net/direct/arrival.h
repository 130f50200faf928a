// What the XDP program and the loops agree on. This is C, for both.
#pragma once

#include <linux/types.h>

#define DIRECT_MAX_FLOWS (1 << 18)  // NOLINT(modernize-macro-to-enum)

// In network order. An IPv4 address is ::ffff:a.b.c.d.
struct DirectKey {
  __u32 remote[4];  // NOLINT(modernize-avoid-c-arrays)
  __u32 local[4];   // NOLINT(modernize-avoid-c-arrays)
  __u16 remote_port;
  __u16 local_port;
};

struct DirectOwner {
  __u32 loop;
  __u32 slot;
};

// An entry of a loop's ring. The packet follows, from its IP header on.
struct DirectArrival {
  __u64 boot_time_ns;
  __u32 slot;
  __u32 size;
};
