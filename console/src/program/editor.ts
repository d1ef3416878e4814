// CodeMirror, set up for rules. It is most of the console's size, so it is loaded only when it is wanted.

import { defaultKeymap, history, historyKeymap } from "@codemirror/commands";
import { bracketMatching, HighlightStyle, StreamLanguage, syntaxHighlighting } from "@codemirror/language";
import { type Diagnostic as Mark, lintGutter, setDiagnostics } from "@codemirror/lint";
import { Compartment, EditorState, type Text, Transaction } from "@codemirror/state";
import { drawSelection, EditorView, keymap, lineNumbers } from "@codemirror/view";
import { tags } from "@lezer/highlight";
import type { Diagnostic, Location } from "../api/types";

const KEYWORD = /^(table|fact|input|output|failsafe|send|if|not|at|everywhere|optional|take|sum|min|max|avg|count)$/;
/** These are also good names for relations, so they are keywords only where no bracket follows. */
const SOFT_KEYWORD =
  /^(view|state|schedule|alarm|use|rate|next|for|as|starts|kept|stands|afresh|hold|stop|topology|program|abstains|lease|pace|fresh)$/;

const rules = StreamLanguage.define({
  languageData: { commentTokens: { line: "//" } },
  token(stream) {
    if (stream.match(/^\/\/.*/)) return "comment";
    if (stream.match(/^("[^"]*"|\d[\d_]*(\.\d+)?)/)) return "literal";
    if (stream.match(/^@?[A-Z]\w*/)) return "variableName";
    if (stream.sol() && stream.match(/^#file .*/)) return "keyword";
    if (stream.match(/^\w+/)) {
      const word = stream.current();
      return KEYWORD.test(word) || (SOFT_KEYWORD.test(word) && stream.peek() !== "(") ? "keyword" : null;
    }
    stream.next();
    return null;
  },
});

const colours = HighlightStyle.define([
  { tag: tags.comment, color: "var(--quiet)" },
  { tag: tags.keyword, color: "var(--held)", fontWeight: "600" },
  { tag: tags.literal, color: "var(--good)" },
  { tag: tags.variableName, color: "var(--demo)" },
]);

export class Editor {
  private view: EditorView;
  private history = new Compartment();

  /** With no `onEdit`, it is only for reading. */
  constructor(parent: HTMLElement, label: string, onEdit?: (text: string) => void) {
    const editing = [
      lineNumbers(),
      lintGutter(),
      this.history.of(history()),
      keymap.of([...defaultKeymap, ...historyKeymap]),
      EditorView.updateListener.of(({ transactions, state }) => {
        if (transactions.some((it) => it.docChanged && !it.annotation(Transaction.remote)))
          onEdit?.(state.doc.toString());
      }),
    ];
    const extensions = [
      [rules, syntaxHighlighting(colours), bracketMatching(), drawSelection(), EditorView.lineWrapping],
      EditorView.contentAttributes.of({ "aria-label": label }),
      onEdit ? editing : EditorState.readOnly.of(true),
    ];
    this.view = new EditorView({ parent, extensions });
  }

  /** This is no edit. Nothing can be undone past it, or an older program would come back as a draft of the present one. */
  setText(text: string) {
    const { state } = this.view;
    if (state.toText(text).eq(state.doc)) return;
    const changes = { from: 0, to: state.doc.length, insert: text };
    this.view.dispatch({ changes, effects: this.history.reconfigure([]), annotations: Transaction.remote.of(true) });
    this.view.dispatch({ effects: this.history.reconfigure(history()) });
  }

  /** Only labels in `file`, or in a file that it uses, can be marked. The others are in the grid model. */
  mark(file: string, diagnostics: Diagnostic[]) {
    const marks = diagnostics.flatMap(({ severity, title, labels }) =>
      labels.flatMap((label, at): Mark[] => {
        const message = [title, label.text].filter(Boolean).join(": ");
        const place = range(this.view.state.doc, label);
        const isHere = label.file === file || linesBefore(this.view.state.doc, label.file) > 0;
        return isHere ? [{ ...place, message, severity: at === 0 ? severity : "hint" }] : [];
      }),
    );
    this.view.dispatch(setDiagnostics(this.view.state, marks));
  }

  reveal(location: Location) {
    const { from, to } = range(this.view.state.doc, location);
    this.view.dispatch({ selection: { anchor: from, head: to }, scrollIntoView: true });
    this.view.focus();
  }

  apply(fix: Location) {
    this.view.dispatch({ changes: { ...range(this.view.state.doc, fix), insert: fix.text }, scrollIntoView: true });
  }

  destroy() {
    this.view.destroy();
  }
}

/** A program's further files follow its first in one text, each after a line such as `#file "grid.rules"`. */
function linesBefore(doc: Text, file: string) {
  return [...doc.iterLines()].findIndex((line) => line.trimEnd() === `#file "${file}"`) + 1;
}

/** The compiler counts lines within each file, and characters from 1. CodeMirror counts UTF-16 units from 0. */
function range(doc: Text, { file, line, column, end_line, end_column }: Location) {
  const before = linesBefore(doc, file);
  const offset = (line: number, column: number) => {
    const { from, text } = doc.line(Math.min(before + line, doc.lines));
    return from + [...text].slice(0, column - 1).join("").length;
  };
  const from = offset(line, column);
  return { from, to: Math.max(from, offset(end_line, end_column)) };
}
