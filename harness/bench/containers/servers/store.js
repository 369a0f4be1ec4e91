// Keeps values in its heap, and logs each request that replaces one.
const fs = require("fs"), values = new Map(), log = fs.openSync("/data/log", "a");

require("net").createServer({noDelay: true}, client => {
  let input = Buffer.alloc(0);
  client.on("error", () => {}).on("data", more => {
    let output = "", size;
    for (input = Buffer.concat([input, more]); input.length >= (size = input[0] == 0x47 ? 11 : 1011); input = input.subarray(size)) {
      const key = Number(input.latin1Slice(1, 11));
      if (size == 11) {
        output += values.get(key);
        continue;
      }
      if (values.has(key)) fs.writeSync(log, input, 0, size);
      values.set(key, input.latin1Slice(11, size));
      output += "+";
    }
    client.write(output, "latin1");
  });
}).listen(7000);
