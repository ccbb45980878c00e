//! An HTTP client that checks every answer against the OpenAPI description.

use std::net::SocketAddr;
use std::sync::LazyLock;

use bytes::Bytes;
use dalton_client::files::{self, CertificateFile};
use dalton_client::protocol::{Audience, ReadToken, TOKEN_HEADER};
use dalton_client::tls::ClientTls;
use dalton_types::{PublicKey, Transaction, ValidatorIndex};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::harness::{Cluster, await_with_timeout, get_unix_time_ms};

static DOCUMENT: LazyLock<Value> = LazyLock::new(dalton_http::create_openapi_document);

pub struct HttpClient {
    sender: SendRequest<Full<Bytes>>,
    token: Option<ReadToken>,
}

impl HttpClient {
    pub async fn connect(address: SocketAddr, tls: Option<&ClientTls>) -> Self {
        let socket = TcpStream::connect(address).await.unwrap();
        match tls {
            None => Self::start_connection(socket).await,
            Some(tls) => {
                Self::start_connection(
                    tls.start_session(&address.to_string(), socket).await.unwrap(),
                )
                .await
            }
        }
    }

    async fn start_connection(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> Self {
        let (sender, connection) = handshake(TokioIo::new(stream)).await.unwrap();
        tokio::spawn(connection);
        Self { sender, token: None }
    }

    /// Later requests carry a token of the cluster's reader, for the node with this index and key.
    pub fn with_token(self, cluster: &Cluster, index: ValidatorIndex, node_key: PublicKey) -> Self {
        let expiry_ms = get_unix_time_ms().add_ms(3_600_000);
        let audience = Audience::HttpPort { index, node_key, expiry_ms };
        let token = ReadToken::sign(&cluster.chain.context, &*cluster.load_reader(), audience);
        Self { token: Some(token), ..self }
    }

    pub async fn send_request(&mut self, mut request: Request<Full<Bytes>>) -> Response<Incoming> {
        if let Some(token) = self.token {
            request.headers_mut().insert(TOKEN_HEADER, token.to_string().parse().unwrap());
        }
        await_with_timeout(self.sender.ready()).await.unwrap();
        await_with_timeout(self.sender.send_request(request)).await.unwrap()
    }

    /// Returns the status and the body.
    pub async fn exchange_json(&mut self, method: &str, path: &str, body: String) -> (u16, Value) {
        let request = Request::builder().method(method).uri(path).body(body.into()).unwrap();
        let (head, body) = self.send_request(request).await.into_parts();
        let bytes = await_with_timeout(body.collect()).await.unwrap().to_bytes();
        let answer = serde_json::from_slice(&bytes).unwrap();
        let schema = match head.status.is_success() {
            true => find_success_content(method, path)["application/json"]["schema"].clone(),
            false => json!({ "$ref": "#/components/schemas/ErrorBody" }),
        };
        check_schema(schema, &answer).unwrap_or_else(|error| panic!("{path}: {error}"));
        (head.status.as_u16(), answer)
    }

    pub async fn get_json(&mut self, path: &str) -> (u16, Value) {
        self.exchange_json("GET", path, String::new()).await
    }

    pub async fn get_answer(&mut self, path: &str) -> Value {
        let (status, answer) = self.get_json(path).await;
        assert_eq!(status, 200, "{path}: {answer}");
        answer
    }

    pub async fn submit_transaction(
        &mut self,
        transaction: &Transaction,
        wait_ms: u32,
    ) -> (u16, Value) {
        let body = json!({ "transaction": encode_hex(transaction), "wait_ms": wait_ms });
        self.exchange_json("POST", "/v1/transactions", body.to_string()).await
    }

    pub async fn submit_many(&mut self, transactions: Vec<String>, wait_ms: u32) -> Value {
        let body = json!({ "transactions": transactions, "wait_ms": wait_ms });
        let (status, answer) =
            self.exchange_json("POST", "/v1/submissions", body.to_string()).await;
        assert_eq!(status, 200, "{answer}");
        answer
    }

    /// Returns the id and the data of the first `event_count` events of a stream.
    pub async fn read_events(
        mut self,
        path: &str,
        last_event_id: Option<&str>,
        event_count: usize,
    ) -> Vec<(String, Value)> {
        let mut request = Request::get(path).body(Full::default()).unwrap();
        request.headers_mut().extend(
            last_event_id
                .map(|id| ("last-event-id".parse().unwrap(), id.parse().unwrap()))
                .into_iter()
                .collect::<hyper::HeaderMap>(),
        );
        let (mut body, mut text) = (self.send_request(request).await.into_body(), String::new());
        while text.matches("}\n\n").count() < event_count {
            let frame = await_with_timeout(body.frame()).await.unwrap().unwrap();
            text += str::from_utf8(frame.data_ref().unwrap()).unwrap();
        }
        let parse_event = |event: &str| {
            let (id, data) = event.strip_prefix("event: block\nid: ")?.split_once("\ndata: ")?;
            let data = serde_json::from_str(data).unwrap();
            let content = &find_success_content("GET", path)["text/event-stream"];
            check_schema(content["x-data-schema"].clone(), &data).unwrap();
            Some((id.to_owned(), data))
        };
        text.split("\n\n").filter_map(parse_event).take(event_count).collect()
    }
}

pub fn encode_hex(transaction: &Transaction) -> String {
    hex::encode(dalton_types::encode(transaction))
}

/// Reads `answer` as `dalton verify` would from a file.
pub fn load_certificate(answer: &Value) -> CertificateFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, answer.to_string()).unwrap();
    files::load_certificate(file.path()).unwrap()
}

/// The paths are sorted, so a literal segment precedes a parameter.
fn find_success_content(method: &str, path: &str) -> &'static Value {
    let segments: Vec<_> = path.split('?').next().unwrap().split('/').collect();
    let matches_path = |template: &str| {
        template.split('/').count() == segments.len()
            && template
                .split('/')
                .zip(&segments)
                .all(|(part, segment)| part == *segment || part.starts_with('{'))
    };
    let mut paths = DOCUMENT["paths"].as_object().unwrap().iter();
    let (_, operations) = paths.find(|(template, _)| matches_path(template)).unwrap();
    &operations[method.to_lowercase()]["responses"]["200"]["content"]
}

fn check_schema(mut schema: Value, answer: &Value) -> Result<(), String> {
    assert!(schema.is_object());
    schema["components"] = DOCUMENT["components"].clone();
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource("urn:schema", schema).unwrap();
    let index = compiler.compile("urn:schema", &mut schemas).unwrap();
    schemas.validate(answer, index).map_err(|error| format!("{error:#}"))
}

#[test]
fn schema_check_rejects_a_64_bit_value_as_a_number() {
    let schema = &find_success_content("GET", "/v1/health")["application/json"]["schema"];
    assert_eq!(
        check_schema(schema.clone(), &json!({ "committed_height": "1", "is_ready": true })),
        Ok(())
    );
    assert!(
        check_schema(schema.clone(), &json!({ "committed_height": 1, "is_ready": true })).is_err()
    );
}
