import { useEffect, useRef, useState } from "preact/hooks";
import type { Editor } from "./editor";

/** Keeps an editor that shows `text` in the element that is given `frame`. */
export function useEditor(label: string, text: string, onEdit?: (text: string) => void) {
  const frame = useRef<HTMLDivElement>(null);
  const [editor, setEditor] = useState<Editor>();
  const latest = useRef({ text, onEdit });
  latest.current = { text, onEdit };
  useEffect(() => {
    const edited =
      onEdit &&
      ((text: string) => {
        // The effect of an earlier keystroke can run before this one is rendered, and must not bring back the older text.
        latest.current.text = text;
        latest.current.onEdit?.(text);
      });
    import("./editor").then(({ Editor }) => frame.current && setEditor(new Editor(frame.current, label, edited)));
  }, []);
  useEffect(() => () => editor?.destroy(), [editor]);
  // Effects run late. By the latest text, so that one never undoes what was typed meanwhile.
  useEffect(() => editor?.setText(latest.current.text), [editor, text]);
  return { frame, editor };
}
