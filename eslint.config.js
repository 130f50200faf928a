import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["build*/", "out/", "player/dist/"] },
  js.configs.recommended,
  {
    files: ["src/**/*.js", "tools/**/*.js", "player/src/*.js"],
    languageOptions: { globals: globals.browser },
  },
  // Tests also hold functions that run in the browser.
  { files: ["**/*.mjs"], languageOptions: { globals: { ...globals.node, ...globals.browser } } },
  { rules: { eqeqeq: "error", "prefer-const": "error" } },
];
