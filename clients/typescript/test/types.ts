// The options of docs/clients.md must compile against the declarations.
import NodeWebSocket from "ws";
import { Client } from "../tieline.js";

new Client(["http://127.0.0.1:7480"], { WebSocket: NodeWebSocket });
new Client(["http://127.0.0.1:7480"], { WebSocket });
