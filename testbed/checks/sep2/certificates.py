"""Certificates in the profile of IEEE 2030.5: no subject, no expiry, and critical policies and hardware names."""

import hashlib
import ipaddress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

DEVICE_POLICY = x509.ObjectIdentifier("1.3.6.1.4.1.40732.1.1")
# A hardwareModuleName of the type 1.2.3 with the serial number 1.
HARDWARE = x509.OtherName(x509.ObjectIdentifier("1.3.6.1.5.5.7.8.4"), bytes.fromhex("300706022a03040101"))
ROOT = x509.Name.from_rfc4514_string("CN=Test root")


@dataclass(frozen=True)
class Issued:
    certificate: Path
    key: Path
    lfdi: str


class Authority:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.key = ec.generate_private_key(ec.SECP256R1())
        self.root = self._sign("root", ROOT, self.key, [x509.BasicConstraints(ca=True, path_length=None)]).certificate

    def issue(self, name: str) -> Issued:
        names = x509.SubjectAlternativeName([HARDWARE, x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
        policies = x509.CertificatePolicies([x509.PolicyInformation(DEVICE_POLICY, None)])
        return self._sign(name, x509.Name([]), ec.generate_private_key(ec.SECP256R1()), [names, policies])

    def _sign(
        self, name: str, subject: x509.Name, key: ec.EllipticCurvePrivateKey, extensions: list[x509.ExtensionType]
    ) -> Issued:
        builder = x509.CertificateBuilder(
            ROOT, subject, key.public_key(), x509.random_serial_number(), datetime(2020, 1, 1), datetime(9999, 12, 31)
        )
        for extension in extensions:
            builder = builder.add_extension(extension, critical=True)
        certificate = builder.sign(self.key, hashes.SHA256())
        lfdi = hashlib.sha256(certificate.public_bytes(serialization.Encoding.DER)).hexdigest()[:40].upper()
        issued = Issued(self.folder / f"{name}.pem", self.folder / f"{name}.key", lfdi)
        pem = serialization.Encoding.PEM
        issued.certificate.write_bytes(certificate.public_bytes(pem))
        issued.key.write_bytes(key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
        return issued
