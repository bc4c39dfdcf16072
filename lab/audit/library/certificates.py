"""A CA that renews one short certificate for all hosts, in a folder that changes as a Kubernetes secret does."""

import itertools
import subprocess
import threading
import time

RENEW_EVERY_SECONDS = 2
# It outlasts the longest pause or cut, so that no host is without a valid certificate.
LIFETIME_SECONDS = 12
NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
SETTINGS = """[ca]
default_ca = it
[it]
database = index
new_certs_dir = .
certificate = ca.crt
private_key = ca.key
default_md = sha256
rand_serial = yes
unique_subject = no
copy_extensions = copy
policy = any
[any]
commonName = supplied
"""


def keep_renewed(folder):
    """Returns the environment that gives the certificate to a host."""

    def run(script):
        subprocess.run(["sh", "-ec", script], cwd=folder, check=True, capture_output=True)

    def renew(nth):
        end = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + LIFETIME_SECONDS))
        run(f"""mkdir {nth}
            openssl req {NEW_KEY} -subj /CN=host -addext subjectAltName=DNS:host -keyout {nth}/tls.key -out request
            openssl ca -config ca.cnf -batch -enddate {end} -in request -out {nth}/tls.crt
            ln -s {nth} next; mv -T next data""")

    def go_on():
        for nth in itertools.count(1):
            time.sleep(RENEW_EVERY_SECONDS)
            renew(nth)

    folder.mkdir()
    (folder / "ca.cnf").write_text(SETTINGS)
    run(f"openssl req -x509 {NEW_KEY} -subj /CN=root -keyout ca.key -out ca.crt; : >index")
    renew(0)
    threading.Thread(target=go_on, daemon=True).start()
    names = dict(
        LANEBREAK_CERTIFICATE="data/tls.crt", LANEBREAK_PRIVATE_KEY="data/tls.key", LANEBREAK_CA="ca.crt"
    )
    return {variable: str(folder / name) for variable, name in names.items()}
