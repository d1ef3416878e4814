import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

export default defineConfig(js.configs.recommended, typescript.configs.recommended, {
  // The console's tests run in Node, and hand functions to the browser.
  languageOptions: { globals: { ...globals.browser, ...globals.node } },
});
