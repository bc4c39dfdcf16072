# Metadata, key files and fallbacks

Three small things that operators expect, each put where it costs the protocol least. The other ways were weighed on paper, and not built.

## Metadata

A flag and a length in the request frame would be the usual way. It would pass through a dozen types of `proto`, the vectors and the dissector, for bytes that the protocol never reads.
A spare bit of the method's number does not exist, since users may choose any 64-bit number. So a call with metadata goes to one reserved method, and its request begins with the true one.

A call without any costs its caller one test of an `Option`, and its server one comparison. The price is that a long request cannot be refused for an unknown method before it has arrived.
The envelope is padded to 64 bytes, or a traced request would hand its handler a misaligned tensor.

A status code did go into the protocol, as the first two bytes of a failed response. Only the protocol's own error could carry it to a `CallError`.
It is a bare number: an enumeration would have chosen between gRPC's codes and HTTP's for everybody.

## Key files

Only the commands could follow a rotation, on SIGHUP. A library cannot take a signal, and the cache's client and gRPC hide their endpoints. So the endpoint itself follows the file that it read.

inotify would cost an idle endpoint nothing, but is blind on a network file system, and a Kubernetes secret changes by a symlink in another directory. Reading a hundred bytes twice a second
has neither fault. The first line of a key file is a valid key file, so a file that is caught while being written could drop a key in use. A new text therefore counts only when it is the same 100 ms later.

## Fallbacks

Any refused socket option used to fail the bind. Now none does. The hard one is the program that sorts a port's packets among sockets. Without it each lane has one partition of each kind on one socket.
That needed no new path in the express lane, whose readers already pass on packets that receive offload has joined to another partition's.

`IP_PKTINFO` cannot be done without on a wildcard: a call runs only at the address that it names, and such a server cannot tell which that was. It can still call, and the warning says to bind an address.

The test refuses each option in turn with seccomp, and then all. No real gVisor has been tried.
