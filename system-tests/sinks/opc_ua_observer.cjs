// Monitors power_w of every transformer with node-opcua. Ten times a second it prints "count N": how many are not Bad.
// @ts-expect-error The library is installed only for a run of check.py.
const opcua = require("node-opcua-client");

const [url, password] = process.argv.slice(2);
const INTERVAL_MS = 250;
const ITEMS_PER_SUBSCRIPTION = 2000;

async function main() {
  const client = opcua.OPCUAClient.create({
    securityMode: opcua.MessageSecurityMode.SignAndEncrypt,
    securityPolicy: opcua.SecurityPolicy.Basic256Sha256,
    connectionStrategy: { initialDelay: 200, maxDelay: 1000, maxRetry: -1 },
    requestedSessionTimeout: 120000,
  });
  const usableNodes = new Set();
  client.on("connection_lost", () => usableNodes.clear());
  await client.connect(url);
  const session = await client.createSession({ type: opcua.UserTokenType.UserName, userName: "scada", password });
  const folder = await opcua.browseAll(session, {
    nodeId: "ns=2;s=transformer",
    referenceTypeId: "Organizes",
    resultMask: 63,
  });
  const nodeIds = folder.references.map((reference) => `${reference.nodeId}/power_w`);
  for (let start = 0; start < nodeIds.length; start += ITEMS_PER_SUBSCRIPTION) {
    const subscription = await session.createSubscription2({
      requestedPublishingInterval: INTERVAL_MS,
      publishingEnabled: true,
    });
    const items = nodeIds
      .slice(start, start + ITEMS_PER_SUBSCRIPTION)
      .map((nodeId) => ({ nodeId, attributeId: opcua.AttributeIds.Value }));
    const group = opcua.ClientMonitoredItemGroup.create(
      subscription,
      items,
      { samplingInterval: INTERVAL_MS, queueSize: 1 },
      opcua.TimestampsToReturn.Source,
    );
    group.on("changed", (_, value, index) =>
      value.statusCode.isBad() ? usableNodes.delete(start + index) : usableNodes.add(start + index),
    );
  }
  setInterval(() => console.log("count", usableNodes.size), 100);
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
