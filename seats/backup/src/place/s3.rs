//! A backup in S3, or in a server that speaks its protocol. Credentials come only from the
//! environment, so no address but the endpoint is ever asked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use md5::{Digest, Md5};
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use ureq::http::{Request, StatusCode, Uri};
use ureq::tls::{RootCerts, TlsConfig};
use ureq::{Agent, Proxy};

use super::{Replacer, Store};

/// For connecting, and for each read and write.
const TIMEOUT: Duration = Duration::from_secs(20);
/// How long a server that has answered before may fail. One that never has is probably misnamed.
const PATIENCE: Duration = Duration::from_secs(300);
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
const SIGNATURE_LIFE: Duration = Duration::from_secs(900);
const MAX_FILE_BYTES: u64 = 512 << 20;
/// The file on which conditional writes are tested. It stays, since another run may be using it.
const PROBE: &str = "probe";
const ELSEWHERE: &str = "back up to another server, or to a folder";

pub struct S3 {
    agent: Agent,
    bucket: Bucket,
    credentials: Credentials,
    /// Empty, or ends with a slash.
    prefix: String,
    has_answered: AtomicBool,
    /// Whether `If-Match` is sent without the tag's quotes.
    wants_bare_tags: AtomicBool,
}

/// What the present file must be, for a write to replace it.
enum Condition<'a> {
    Absent,
    Tagged(&'a str),
}

#[derive(PartialEq)]
struct File {
    etag: Option<String>,
    contents: Vec<u8>,
}

struct Answer {
    status: StatusCode,
    etag: Option<String>,
    body: Vec<u8>,
}

fn variable(names: &[&str]) -> Option<String> {
    names.iter().find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()))
}

/// Left to itself, ureq takes the first of these variables that is set, whatever the scheme.
fn proxy_for(endpoint: &Uri) -> Result<Option<Proxy>> {
    // Only a proxy that ureq has chosen knows of `NO_PROXY`.
    if Proxy::try_from_env().is_some_and(|proxy| proxy.is_no_proxy(endpoint)) {
        return Ok(None);
    }
    let name = if endpoint.scheme_str() == Some("https") { "HTTPS_PROXY" } else { "HTTP_PROXY" };
    let url = variable(&[name, &name.to_lowercase(), "ALL_PROXY", "all_proxy"]);
    let proxy = url.map(|url| Proxy::new(&url)).transpose();
    proxy.with_context(|| format!("cannot use the proxy in {name} or ALL_PROXY"))
}

impl S3 {
    pub fn new(location: &str) -> Result<Self> {
        let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
        ensure!(!name.is_empty(), "name a bucket: s3://BUCKET/PREFIX");
        // A URL drops these from a file's path, but not from a listing's query.
        let is_plain = !location.split('/').any(|part| matches!(part, "." | ".."));
        ensure!(is_plain, "no part of an s3:// URL may be `.` or `..`");
        let prefix = prefix.split('/').filter(|it| !it.is_empty()).map(|it| format!("{it}/"));
        let credentials = Credentials::from_env()
            .context("for S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")?;
        let region = variable(&["AWS_REGION", "AWS_DEFAULT_REGION"]).unwrap_or("us-east-1".into());
        let endpoint = variable(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]);
        // Amazon's certificates do not cover a name with dots in it.
        let is_in_path = endpoint.is_some() || name.contains('.');
        let style = if is_in_path { UrlStyle::Path } else { UrlStyle::VirtualHost };
        let endpoint = endpoint.unwrap_or(format!("https://s3.{region}.amazonaws.com"));
        let unusable = "AWS_ENDPOINT_URL must be an http:// or https:// URL";
        let bucket =
            Bucket::new(endpoint.parse().context(unusable)?, style, name.to_owned(), region)
                .context(unusable)?;
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::PlatformVerifier)
            .unversioned_rustls_crypto_provider(Arc::new(
                rustls::crypto::aws_lc_rs::default_provider(),
            ));
        let config = Agent::config_builder()
            .tls_config(tls.build())
            .proxy(proxy_for(&bucket.base_url().as_str().parse().context(unusable)?)?)
            .http_status_as_error(false)
            .max_redirects(0)
            .max_idle_connections(64)
            .max_idle_connections_per_host(64)
            .timeout_connect(Some(TIMEOUT))
            .timeout_per_read(Some(TIMEOUT))
            .timeout_per_write(Some(TIMEOUT));
        Ok(Self {
            agent: config.build().new_agent(),
            bucket,
            credentials,
            prefix: prefix.collect(),
            has_answered: AtomicBool::new(false),
            wants_bare_tags: AtomicBool::new(false),
        })
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    /// Tries again after what may pass. Returns any other answer.
    fn send<'a, A: S3Action<'a>>(&self, mut action: A, body: &[u8]) -> Result<Answer> {
        let (started, mut delay) = (Instant::now(), Duration::from_millis(100));
        loop {
            let error = match self.send_once(&mut action, body) {
                Ok(answer) if answer.may_pass() => answer.refusal(),
                Ok(answer) => {
                    self.has_answered.store(true, Relaxed);
                    return Ok(answer);
                }
                Err(error) => error,
            };
            let patience = if self.has_answered.load(Relaxed) { PATIENCE } else { FIRST_PATIENCE };
            if started.elapsed() > patience {
                return Err(error);
            } else if delay == MAX_RETRY_DELAY {
                tracing::warn!(error = format!("{error:#}"), "S3 fails; still trying");
            }
            std::thread::sleep(delay);
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }

    fn send_once<'a, A: S3Action<'a>>(&self, action: &mut A, body: &[u8]) -> Result<Answer> {
        let url = action.sign(SIGNATURE_LIFE);
        let mut request = Request::builder().method(A::METHOD.to_str()).uri(url.as_str());
        for (name, value) in action.headers_mut().iter() {
            request = request.header(name, value);
        }
        let response = match body {
            [] => self.agent.run(request.body(())?),
            _ => self.agent.run(request.body(body)?),
        };
        let silent = || format!("no answer from {}", url.origin().ascii_serialization());
        let mut response = response.with_context(silent)?;
        let etag = response.headers().get("etag").and_then(|it| it.to_str().ok()).map(Into::into);
        let body = response.body_mut().with_config().limit(MAX_FILE_BYTES).read_to_vec();
        Ok(Answer { status: response.status(), etag, body: body.with_context(silent)? })
    }

    fn fetch(&self, name: &str) -> Result<Option<File>> {
        let key = self.key(name);
        let answer = self.send(self.bucket.get_object(Some(&self.credentials), &key), &[])?;
        if answer.field("Code") == Some("NoSuchKey") {
            return Ok(None);
        }
        let Answer { etag, body, .. } = answer.ok()?;
        Ok(Some(File { etag, contents: body }))
    }

    /// A bucket with Object Lock refuses a write that has no checksum.
    fn write(&self, name: &str, bytes: &[u8], condition: Option<Condition>) -> Result<Answer> {
        let key = self.key(name);
        let mut action = self.bucket.put_object(Some(&self.credentials), &key);
        let headers = action.headers_mut();
        headers.insert("content-md5", BASE64_STANDARD.encode(Md5::digest(bytes)));
        let is_conditional = condition.is_some();
        match condition {
            Some(Condition::Absent) => headers.insert("if-none-match", "*"),
            Some(Condition::Tagged(tag)) if self.wants_bare_tags.load(Relaxed) => {
                headers.insert("if-match", tag.trim_matches('"'));
            }
            Some(Condition::Tagged(tag)) => headers.insert("if-match", tag),
            None => {}
        }
        let answer = self.send(action, bytes)?;
        ensure!(
            answer.status != StatusCode::NOT_IMPLEMENTED || !is_conditional,
            "the server rejects conditional writes, which keep two backups apart; {ELSEWHERE} ({})",
            answer.refusal()
        );
        Ok(answer)
    }

    /// Tests whether a replacement fails after a rival's.
    fn notices_rivals(&self) -> Result<bool> {
        self.put(PROBE, b"probe")?;
        let refuses = |condition| {
            let answer = self.write(PROBE, b"probe", Some(condition))?;
            let is_refused = answer.status == StatusCode::PRECONDITION_FAILED;
            if is_refused { Ok(true) } else { answer.ok().map(|_| false) }
        };
        let wrong_tag = format!("\"{:032}\"", 0);
        Ok(refuses(Condition::Tagged(&wrong_tag))? && refuses(Condition::Absent)?)
    }

    /// Replaces the file if it is still `old`. Some servers match a tag only without its quotes,
    /// and others only with them, so the quotes stay until the server fails to match them.
    fn replace(&self, name: &str, bytes: &[u8], old: Option<&File>) -> Result<File> {
        if let Some(new) = self.try_replace(name, bytes, old)? {
            return Ok(new);
        }
        self.wants_bare_tags.store(true, Relaxed);
        // A server may also take a bare tag for no condition at all.
        if self.notices_rivals()?
            && let Some(new) = self.try_replace(name, bytes, old)?
        {
            return Ok(new);
        }
        bail!("the server refuses a conditional write though the file is unchanged; {ELSEWHERE}")
    }

    /// Returns `None` if the server refuses although nobody has changed the file.
    fn try_replace(&self, name: &str, bytes: &[u8], old: Option<&File>) -> Result<Option<File>> {
        let tag = old.and_then(|old| old.etag.as_deref());
        let answer =
            self.write(name, bytes, Some(tag.map_or(Condition::Absent, Condition::Tagged)))?;
        if answer.status != StatusCode::PRECONDITION_FAILED {
            return Ok(Some(File { etag: answer.ok()?.etag, contents: bytes.into() }));
        }
        match (self.fetch(name)?, old) {
            // An attempt whose answer was lost may have succeeded.
            (Some(present), _) if present.contents == bytes => Ok(Some(present)),
            (Some(present), Some(old)) if present == *old => Ok(None),
            (Some(_), _) => bail!("another backup is using it"),
            (None, Some(_)) => bail!("it has been deleted"),
            (None, None) => Ok(None),
        }
    }
}

impl Store for S3 {
    fn list(&self) -> Result<BTreeMap<String, u64>> {
        let mut action = self.bucket.list_objects_v2(Some(&self.credentials));
        action.with_prefix(&*self.prefix);
        action.with_delimiter("/");
        let mut files = BTreeMap::new();
        loop {
            let body = String::from_utf8(self.send(action.clone(), &[])?.ok()?.body)?;
            let page = ListObjectsV2::parse_response(&body).context("the listing is malformed")?;
            for file in page.contents {
                let name = file.key.strip_prefix(&self.prefix);
                files.extend(name.map(|name| (name.into(), file.size.unwrap_or(0))));
            }
            let Some(token) = page.next_continuation_token else { return Ok(files) };
            action.with_continuation_token(token);
        }
    }

    fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.fetch(name)?.map(|file| file.contents))
    }

    fn put(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.write(name, bytes, None)?.ok().map(drop)
    }

    fn delete(&self, name: &str) -> Result<()> {
        let key = self.key(name);
        self.send(self.bucket.delete_object(Some(&self.credentials), &key), &[])?.ok().map(drop)
    }

    fn claim(&self, name: &str) -> Result<(Option<Vec<u8>>, Replacer<'_>)> {
        // Some servers store it as a slash, and then do not list the files. Others' can still be read.
        ensure!(!self.prefix.contains('\\'), "the prefix has a backslash; use another");
        // Otherwise a rival's `head` or `base` could land at any later time, and undo this one's.
        ensure!(
            self.notices_rivals()?,
            "the server has no conditional writes, which keep two backups apart; {ELSEWHERE}"
        );
        let (name, mut file) = (name.to_owned(), self.fetch(name)?);
        let contents = file.as_ref().map(|file| file.contents.clone());
        let replace = move |bytes: &[u8]| {
            file = Some(self.replace(&name, bytes, file.as_ref())?);
            Ok(())
        };
        Ok((contents, Box::new(replace)))
    }

    fn has_locks(&self) -> bool {
        false
    }
}

impl Answer {
    fn ok(self) -> Result<Self> {
        if self.error().is_none() && self.status.is_success() {
            Ok(self)
        } else {
            Err(self.refusal())
        }
    }

    /// A server that fails after it has sent its status can say so only in the body.
    fn error(&self) -> Option<&str> {
        let text = str::from_utf8(&self.body).ok()?.trim_start();
        let is_error =
            !self.status.is_success() || (text.starts_with('<') && text.contains("<Error"));
        is_error.then_some(text)
    }

    fn may_pass(&self) -> bool {
        matches!(self.status.as_u16(), 408 | 409 | 429 | 500 | 502..=504)
            || matches!(self.field("Code"), Some("RequestTimeout" | "InternalError" | "SlowDown"))
    }

    /// The rest of an error's body may quote the request's token.
    fn refusal(&self) -> anyhow::Error {
        let details = ["Code", "Message"].into_iter().filter_map(|name| self.field(name));
        anyhow!(
            "the server answered {}{}",
            self.status,
            String::from_iter(details.flat_map(|it| [": ", it]))
        )
    }

    fn field(&self, name: &str) -> Option<&str> {
        Some(self.error()?.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
    }
}
