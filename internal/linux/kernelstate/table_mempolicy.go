package kernelstate

var mempolicyTable = table{name: "mempolicy", shared: true, rules: []rule{ignored("refcnt", aCount)}}
