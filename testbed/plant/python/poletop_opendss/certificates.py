"""Who is calling, and who sealed a list of revoked controllers, as docs/device-link.md says."""

import functools
import ssl
from pathlib import Path

from blake3 import blake3
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.x509.oid import NameOID

from .gateway import Link

# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which Python has no name.
IGNORE_DATES = 0x200000
SIGNATURE_BYTES = 64


def tls_context(credentials):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.num_tickets = 0
    context.load_cert_chain(credentials)
    context.load_verify_locations(credentials)
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= IGNORE_DATES
    return context


def link_for(der):
    """None unless the certificate, which TLS has checked, is a controller's."""
    name, role, area = _subject(x509.load_der_x509_certificate(der))
    return Link(name, _id_of(name), area) if role in ("pole", "substation") else None


def seal_check(credentials):
    """A function that gives the id of the substation controller that sealed a list, or None if none did."""
    authority = x509.load_pem_x509_certificates(Path(credentials).read_bytes())[-1]

    # Every new connection brings the same list.
    @functools.lru_cache(maxsize=1)
    def sealer(listed, seal):
        signed = blake3(b"revoked controllers:" + listed, derive_key_context="poletop 1 seal").digest()
        try:
            certificate = x509.load_der_x509_certificate(seal[SIGNATURE_BYTES:])
            certificate.verify_directly_issued_by(authority)
            certificate.public_key().verify(seal[:SIGNATURE_BYTES], signed)
        except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
            return None
        name, role, _ = _subject(certificate)
        return _id_of(name) if role == "substation" else None

    return sealer


def _subject(certificate):
    fields = {attribute.oid: attribute.value for attribute in certificate.subject}
    return map(fields.get, (NameOID.COMMON_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.LOCALITY_NAME))


def _id_of(name):
    return blake3(name.encode()).digest(8)
