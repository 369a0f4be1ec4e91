package kernelstate

// signalfdTable declares nothing, since a signalfd has only its mask.
var signalfdTable = table{name: "signalfd_ctx"}
