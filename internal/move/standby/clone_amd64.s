#include "textflag.h"

#define SYS_pwrite64 18
#define SYS_exit 60
#define SYS_clone3 435

// func cloneAndWrite(arguments *cloneArguments, size uintptr, fd int, text *byte, length int) int
TEXT ·cloneAndWrite(SB), NOSPLIT, $0-48
	MOVQ  arguments+0(FP), DI
	MOVQ  size+8(FP), SI
	MOVQ  $SYS_clone3, AX
	SYSCALL
	TESTQ AX, AX
	JZ    child
	MOVQ  AX, ret+40(FP)
	RET

child:
	MOVQ fd+16(FP), DI
	MOVQ text+24(FP), SI
	MOVQ length+32(FP), DX
	XORQ R10, R10
	MOVQ $SYS_pwrite64, AX
	SYSCALL
	MOVQ AX, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	INT  $3
