import { defineConfig } from "vite";

// The names have no hashes, since crates/control/operator/src/service/console.rs lists them.
const output = { entryFileNames: "[name].js", chunkFileNames: "[name].js", assetFileNames: "[name][extname]" };

export default defineConfig({
  build: { modulePreload: false, license: { fileName: "LICENSES.md" }, rolldownOptions: { output } },
});
