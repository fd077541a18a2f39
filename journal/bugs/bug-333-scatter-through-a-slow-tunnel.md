# Bug 333: a scatter through a slow tunnel started over without end

State: fixed

Found by a model, testing the clients, through a stand-in for `ssh -L` at 200 kB/s.

**Cause.** The tunnel took in 2 MiB at once. The client had then sent everything, heard nothing for 10 s, and took the gateway for gone.

**Fix.** A gateway says Ready once a second while bytes arrive. A client whose own socket has been full for 10 s looks for those too, and no longer needs a whole megabyte to leave in that time.

**Cost.** An upload to a gateway that freezes halfway can take 10 s longer to give up, if the client's other link doesn't notice first.

**Tests.** `tests/bulk/test_tunnels.py`. Its finder saw the first fail. The second fills the socket.
