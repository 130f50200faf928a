// Writes tidewave.js and tidewave-worker.js into the folder that is given, so that a page needs one request for each.
//
// It joins the modules of src/, each after those that it imports. So they use only named imports, without `as`, and
// no top-level name twice.
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { Script } from "node:vm";

const LINK = /^(import|export) \{([^}]*)\} from "\.\/(.*)";\n/gm;

function bundle(entry) {
  const seen = new Set();
  const exported = [];
  const textOf = (file) => {
    if (seen.has(file)) return "";
    seen.add(file);
    let needed = "";
    const own = readFileSync(new URL(`src/${file}`, import.meta.url), "utf8")
      .replace(LINK, (_, kind, names, from) => {
        if (kind === "export") exported.push(names.trim());
        needed += textOf(from);
        return "";
      })
      .replace(/^export /gm, "")
      .replace(/^ *(\/\*\*((?!\*\/)[^])*\*\/|\/\/.*)\n/gm, "");
    return needed + own;
  };
  const code = textOf(entry);
  // This fails on a name that two modules declare.
  new Script(`"use strict"; {${code}}`, { filename: entry });
  return { code, exported };
}

const [folder] = process.argv.slice(2);
const [library, worker] = ["tidewave.js", "tidewave-worker.js"].map(bundle);
mkdirSync(folder, { recursive: true });
writeFileSync(join(folder, "tidewave.js"), `${library.code}export { ${library.exported.join(", ")} };\n`);
writeFileSync(join(folder, "tidewave-worker.js"), `"use strict";\n{\n${worker.code}}\n`);
