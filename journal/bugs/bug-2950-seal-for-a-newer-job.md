# Bug 2950: a plain page could seal a token for a job that was newer than its socket

State: fixed

A model found it by reading, and listed it as a challenge that is not authenticated.

**How.** A page opened its WebSocket, and then fetched the job's challenge. Between two jobs anybody may hold the port. Such a holder could accept the socket, and leave the port to the next job. The page then got that job's true challenge, and sent a seal for it down the holder's socket. We showed the order of those steps in a browser, and did not stage the replay.

**Fix.** A socket is sent a seal only for a challenge that the page had before it made that socket. If the socket then reaches a stranger, that challenge's job has left the port. On a newer challenge the page makes another socket.

A wrong guess: to sign the challenge would not help, since the challenge was genuine.

**Test.** `test_a_page_seals_no_challenge_that_is_newer_than_its_socket` failed before.

**Cost.** A page that has stood open through a resume takes up to 0.2 s longer to sign in.
