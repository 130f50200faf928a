# `restart`, `rekey`, `add` and `up` could stop nodes that the stream needed

**Found by:** a tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `restart` took the last ready shield | Only `drain` and `remove` asked | It asks too, unless the cluster has just one in service |
| `rekey` took the last ready shield, or an origin that alone reached both others | It only counted ready origins | It asks as `replace-origin` does, unless forced |
| After `restart` a node with a mistyped `listen` stayed down | Nothing tried the address | The running node tries each address and new port first |
| `add` on a port that was taken ended `up`, and every node | Any node's failure in `up`'s first 10 s counted as a failed start | Only the nodes that it began with count, and `add` tries the ports |
| `drain` of a hung edge and a shield left the shield in service | It stopped at the first failure | It takes both steps |
| After `host` had become another name of the same machine, `up` ended all nodes without a word | It compared the text with the one that it began with | On one machine it follows the name. It now says whom it ends |

**Tests.** Four in `safe-commands.test.mjs`, and one in `keys.test.mjs`.

**Cost.** A shield that is down for good must be drained or removed before the only other one can be restarted.
