"""CPU seconds to encrypt a GB of cold memory, four ways. It needs pyOpenSSL: python experiments/links/ciphers.py"""

import os
import ssl
import subprocess
import tempfile
import time
from contextlib import suppress

from cryptography.hazmat.backends.openssl import backend
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from OpenSSL import SSL

os.chdir((folder := tempfile.TemporaryDirectory()).name)
print(ssl.OPENSSL_VERSION, backend.openssl_version_text())
request = "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out cert.pem -subj /CN=x"
subprocess.run(request.split(), check=True, capture_output=True)
big = memoryview(os.urandom(1 << 20) * 256)
N = 512 << 10


def t(name, f):
    a = time.thread_time()
    for i in range(0, len(big), N):
        f(big[i : i + N])
    print(f"{name:30}{(time.thread_time() - a) / len(big) * 1e9:.3f} s/GB")


s = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
s.load_cert_chain("cert.pem", "key.pem")
c = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
c.check_hostname = False
c.verify_mode = ssl.CERT_NONE
a, b = ssl.MemoryBIO(), ssl.MemoryBIO()
S = s.wrap_bio(a, b, True)
C = c.wrap_bio(b, a)
for _ in range(4):
    for x in (C, S):
        with suppress(ssl.SSLWantReadError):
            x.do_handshake()
print(C.cipher())


def per(k):
    def f(v):
        for i in range(0, len(v), k):
            C.write(v[i : i + k])
            a.read()

    return f


for k in (16, 64, 128):
    t(f"stdlib {k}k", per(k << 10))
for bits in (128, 256):
    g = AESGCM(os.urandom(bits // 8))
    out = bytearray(N + 16)
    t(f"aesgcm{bits} into", lambda v, g=g, out=out: g.encrypt_into(b"0" * 12, v, None, out))
o = memoryview(bytearray(N))
t("copy", lambda v: o.__setitem__(slice(None), v))
for suite in (b"TLS_AES_128_GCM_SHA256", b"TLS_AES_256_GCM_SHA384"):
    cc = SSL.Context(SSL.TLS_METHOD)
    cc.set_tls13_ciphersuites(suite)
    P = SSL.Connection(cc)
    P.set_connect_state()
    a, b = ssl.MemoryBIO(), ssl.MemoryBIO()
    S = s.wrap_bio(a, b, True)
    for _ in range(4):
        with suppress(SSL.WantReadError):
            P.do_handshake()
        with suppress(SSL.WantReadError):
            a.write(P.bio_read(99999))
        with suppress(ssl.SSLWantReadError):
            S.do_handshake()
        if b.pending:
            P.bio_write(b.read())

    def f(v, P=P):
        for i in range(0, len(v), 65536):
            P.sendall(v[i : i + 65536])
            P.bio_read(70000)

    t("pyopenssl " + suite.decode()[4:11], f)
