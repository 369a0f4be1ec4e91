# Nodes send with the first key and accept them all.
version: 1
keys:
  - {id: 1, secret: "fedf6df7163cac2e94766c4158cc22b5e023117cb9b01cb7ebb7b6ca7b702e04"}
  - {id: 2, secret: "57fc2d7f92dae2c60ff10608dc8719e93f68fcd5e9a483dc0cdae56099041393"}
