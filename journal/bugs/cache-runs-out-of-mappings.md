# A large cache ran out of mappings, or outgrew its limit

An independent tester (a model) found both on a shield with no fault. Edges have the same store.

## Mappings

**How it showed.** With 65,000 kept segments of 66 KB, and others between them that went sooner, the shield reached `vm.max_map_count` and exited with `std::bad_alloc`.

**Cause.** Each segment's pages were unmapped by themselves, which splits their region's mapping.

| Option | Verdict |
|---|---|
| Raise the limit in the package's sysctls | No. Containers do not get those, and it only moves the limit |
| Put further segments on the heap | The live segments would be the ones that cannot be spliced, and the heap keeps what is freed |
| Never unmap, and reuse holes | Every cache would lose its huge pages, which splicing from them needs for its speed |
| Unmap as before up to 32,768 mappings, and then leave holes | **Chosen.** `MADV_DONTNEED` frees a hole's memory. A later segment fills it, so that a limit on data does not count it for long |

**Tests.** `PageSpaceTest.*`. With no bound, 100 releases split 100 mappings, and with a bound of 10 they split 9. Another test shows that bytes which the kernel has borrowed do not change when their address is used again.

**Measured.** In the tester's case the shield now keeps 115,000 segments with 33,023 mappings.

**Cost.** Beyond 32,768 mappings, segments that fill holes have small pages. What that costs in speed was not measured.

## The count

**How it showed.** With the largest `cache_memory` that `check` allowed for 5 GiB, and segments of 65.6 KB, the shield took 5,093 MiB for a cache of 4,750, and exited.

**Cause.** A segment gets whole pages, but counted as its bytes and 256 more. The margin is 320 MiB on a machine of any size.

**Fix.** `Store::cost` counts whole pages, their entries in the page tables, and 768 bytes. The spare memory is counted by the same function. A larger margin would have refused files that work.

**Test.** `StoreMemory.*` compares the count with the pages and the heap that were taken. It fell 7% short without the fix. The tester's shield now takes 4,811 MiB for a full cache of 4,800.

**Cost.** The same `cache_memory` holds up to 7% fewer segments.
