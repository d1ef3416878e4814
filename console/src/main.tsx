import { render } from "preact";
import { Login } from "./shell/Login";
import "./style/base.css";
import "./style/shell.css";
import "./style/views.css";

render(<Login />, document.body);
