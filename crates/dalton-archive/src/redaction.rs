//! Keeping credentials out of errors, which quote the body of a failed response.
//!
//! S3 repeats the access key id, the session token and the signature there, and a proxy can repeat
//! any header. So only S3's error code and message pass, without the request's credentials.

use object_store::client::{HttpError, HttpRequest, HttpResponse, HttpService};
use serde::{Deserialize, Serialize};

pub const REDACTED: &str = "[redacted]";

#[derive(Serialize, Deserialize)]
#[serde(rename = "Error", rename_all = "PascalCase")]
struct ErrorBody {
    code: String,
    #[serde(default)]
    message: String,
}

#[derive(Debug)]
pub struct RedactingService<S>(pub S);

#[async_trait::async_trait]
impl<S: HttpService> HttpService for RedactingService<S> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let credentials = list_credentials(&request);
        let response = self.0.call(request).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = redact_body(&body.bytes().await?, &credentials).unwrap_or_default();
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Returns S3's error code from the body of a failed response, or an empty string.
pub fn parse_error_code(body: &[u8]) -> String {
    quick_xml::de::from_reader(body).map(|error: ErrorBody| error.code).unwrap_or_default()
}

fn redact_body(body: &[u8], credentials: &[String]) -> Option<String> {
    let mut error: ErrorBody = quick_xml::de::from_reader(body).ok()?;
    for credential in credentials.iter().filter(|credential| !credential.is_empty()) {
        error.message = error.message.replace(credential, REDACTED);
    }
    quick_xml::se::to_string(&error).ok()
}

/// Returns the token, the signature and the access key id of a request, from its headers or query.
fn list_credentials(request: &HttpRequest) -> Vec<String> {
    let get_header = |name| request.headers().get(name)?.to_str().ok();
    let query = request.uri().query().unwrap_or_default();
    let header_fields = (get_header("authorization").unwrap_or_default().split([' ', ',']))
        .filter_map(|field| field.split_once('='))
        .map(|(name, value)| (name.into(), value.into()));
    let mut credentials = Vec::from_iter(get_header("x-amz-security-token").map(str::to_owned));
    for (name, value) in url::form_urlencoded::parse(query.as_bytes()).chain(header_fields) {
        match name.trim_start_matches("X-Amz-") {
            "Credential" => credentials.extend(value.split('/').next().map(str::to_owned)),
            "Signature" | "Security-Token" => credentials.push(value.into_owned()),
            _ => {}
        }
    }
    credentials
}
