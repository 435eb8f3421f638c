//! Judges certificates as the clients of a TLS server would.

use rustls::pki_types::CertificateDer;
use x509_parser::certificate::X509Certificate;
use x509_parser::time::ASN1Time;

/// The part of a server's file that clients follow: its first certificate, and the issuers above
/// that. Fails on any of them that clients refuse, whichever root they trust.
pub(crate) fn server_path(
    file: &[CertificateDer<'static>],
) -> Result<Vec<CertificateDer<'static>>, String> {
    let mut path = vec![file[0].clone()];
    while let Some(issuer) = issuer_of(&path, file) {
        path.push(issuer.clone());
    }
    if path.len() == 1 && file.iter().any(|other| *other != file[0]) {
        return Err(
            "no other certificate in the file signed the first; put the node's own first, \
                    and then only the CAs above it"
                .into(),
        );
    }
    check_use(&parse(&path[0])?, false)?;
    for authority in &path[1..] {
        let parsed = parse(authority)?;
        let checked = end_of(authority).and_then(|_| check_use(&parsed, true));
        checked.map_err(|fault| format!("its CA \"{}\" is unfit: {fault}", parsed.subject()))?;
    }
    Ok(path)
}

/// A renewed CA may stand beside its expired self.
fn issuer_of<'a>(
    path: &[CertificateDer],
    file: &'a [CertificateDer<'static>],
) -> Option<&'a CertificateDer<'static>> {
    let last = &path[path.len() - 1];
    if has_signed(last, last) {
        return None;
    }
    let issuers = file.iter().filter(|it| !path.contains(it) && has_signed(it, last));
    issuers.max_by_key(|it| end_of(it).ok())
}

/// Whether `certificate` gives `authority` as its issuer, and bears its signature.
pub fn has_signed(authority: &CertificateDer, certificate: &CertificateDer) -> bool {
    parse(authority).ok().zip(parse(certificate).ok()).is_some_and(|(authority, it)| {
        it.issuer() == authority.subject()
            && it.verify_signature(Some(authority.public_key())).is_ok()
    })
}

/// A certificate that lists no uses may have any.
fn check_use(certificate: &X509Certificate, is_authority: bool) -> Result<(), String> {
    let purposes = certificate.extended_key_usage().map_err(|error| error.to_string())?;
    if purposes.is_some_and(|it| !(it.value.server_auth || is_authority && it.value.any)) {
        return Err("its extended key usage lacks serverAuth".into());
    }
    let fault = match certificate.key_usage().map_err(|error| error.to_string())? {
        Some(usage) if is_authority && !usage.value.key_cert_sign() => "keyCertSign",
        Some(usage) if !is_authority && !usage.value.digital_signature() => "digitalSignature",
        // Old roots have no extensions at all.
        _ if is_authority && !certificate.is_ca() && !certificate.extensions().is_empty() => {
            return Err("its basic constraints say that it is no CA".into());
        }
        _ => return Ok(()),
    };
    Err(format!("its key usage lacks {fault}"))
}

/// In Unix seconds. Fails unless the certificate is valid now.
pub(crate) fn end_of(certificate: &CertificateDer) -> Result<i64, String> {
    let (validity, now) = (parse(certificate)?.tbs_certificate.validity, ASN1Time::now());
    if now > validity.not_after {
        Err(format!("it expired on {}", validity.not_after))
    } else if now < validity.not_before {
        Err(format!(
            "it is not valid until {}; is this machine's clock right?",
            validity.not_before
        ))
    } else {
        Ok(validity.not_after.timestamp())
    }
}

pub(crate) fn parse<'a>(certificate: &'a CertificateDer) -> Result<X509Certificate<'a>, String> {
    let parsed = x509_parser::parse_x509_certificate(certificate);
    parsed.map(|(_, parsed)| parsed).map_err(|error| error.to_string())
}
